#include "migration/dialect.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <atomic>
#include <map>

#include "base/logging.h"
#include "commands/argument_parsing.h"

namespace keelkv::migration {
namespace {

using client::Command;
using commands::is_keyword;
using Conversion = std::optional<std::vector<Command>>;

Conversion keep_command(Command command) {
  std::vector<Command> commands;
  commands.push_back(std::move(command));
  return commands;
}

void erase_arguments(Command& command, std::size_t index, std::size_t count) {
  command.erase(command.begin() + index, command.begin() + std::min(index + count, command.size()));
}

// Returns 0 unless the argument at `index` is a count of arguments.
std::size_t parse_count(const Command& command, std::size_t index) {
  if (index >= command.size()) return 0;
  return std::clamp<std::int64_t>(resp::parse_int64(command[index]).value_or(0), 0, command.size());
}

Conversion convert_set(Command command) {
  for (std::size_t index = 3; index < command.size();) {
    if (is_any_keyword(command[index], {"ifeq", "ifne", "ifdeq", "ifdne"})) {
      erase_arguments(command, index, 2);
    } else {
      ++index;
    }
  }
  return keep_command(std::move(command));
}

// A source makes the threshold exact but keeps LIMIT, which its replicas ignore. The state of
// idempotent producers is dropped, as in a snapshot.
Conversion convert_stream_trimming(Command command) {
  for (std::size_t index = 2; index < command.size();) {
    const std::string& option = command[index];
    if (is_any_keyword(option, {"delref", "acked"})) return std::nullopt;
    static std::atomic_flag has_reported_producer;
    if (is_any_keyword(option, {"idmp", "idmpauto"}) && !has_reported_producer.test_and_set()) {
      log_warning(
          "streams such as {:?} lose their IDMP state, because KeelKV refuses XADD with IDMP",
          command[1].substr(0, 200));
    }
    if (is_keyword(option, "keepref")) {
      erase_arguments(command, index, 1);
    } else if (is_any_keyword(option, {"limit", "idmpauto"})) {
      erase_arguments(command, index, 2);
    } else if (is_keyword(option, "idmp")) {
      erase_arguments(command, index, 3);
    } else if (is_any_keyword(option, {"maxlen", "minid"}) && index + 1 < command.size()) {
      index += command[index + 1] == "=" ? 3 : 2;
    } else if (is_keyword(option, "nomkstream")) {
      ++index;
    } else if (option == "*") {
      // Redis leaves the ID open only in a producer's duplicate, which has added nothing.
      return std::vector<Command>();
    } else {
      break;
    }
  }
  return keep_command(std::move(command));
}

// XDELEX and XACKDEL have "IDS numids id ..." and a policy in either order.
template <bool kAcknowledges>
Conversion convert_stream_deletion(Command command) {
  constexpr std::size_t kFirstIndex = kAcknowledges ? 3 : 2;
  Command ids;
  for (std::size_t index = kFirstIndex; index < command.size(); ++index) {
    if (is_any_keyword(command[index], {"delref", "acked"})) return std::nullopt;
    if (is_keyword(command[index], "ids")) {
      ++index;
    } else if (!is_keyword(command[index], "keepref")) {
      ids.push_back(command[index]);
    }
  }
  // XACKDEL deletes only the entries that were pending.
  if (kAcknowledges && ids.size() != 1) return std::nullopt;
  std::vector<Command> commands{{"XDEL", command[1]}};
  if (kAcknowledges) commands.push_back({"XACK", command[1], command[2]});
  for (Command& converted : commands) converted.insert(converted.end(), ids.begin(), ids.end());
  return commands;
}

// Redis 8 accepts options after the fields.
template <std::size_t kArgumentsPerField>
Conversion move_fields_to_end(Command command) {
  std::size_t index = 2;
  while (index < command.size() && !is_keyword(command[index], "fields")) ++index;
  const std::size_t end_index = index + 2 + (kArgumentsPerField * parse_count(command, index + 1));
  if (end_index < command.size()) {
    std::rotate(command.begin() + index, command.begin() + end_index, command.end());
  }
  return keep_command(std::move(command));
}

Conversion convert_bitop(Command command) {
  if (!is_any_keyword(command[1], {"and", "or", "xor", "not"})) return std::nullopt;
  return keep_command(std::move(command));
}

Conversion convert_sorted_set_store(Command command) {
  for (std::size_t index = 3 + parse_count(command, 2); index < command.size(); ++index) {
    if (is_keyword(command[index], "count")) return std::nullopt;
  }
  return keep_command(std::move(command));
}

Conversion convert_conditional_deletion(Command command) {
  return keep_command({"UNLINK", std::move(command[1])});
}

Conversion convert_restore(Command command) {
  command[0] = "RESTORE";
  return keep_command(std::move(command));
}

// This drops the option DB, which names the migrated database.
Conversion convert_copy(Command command) {
  command.resize(3);
  command.emplace_back("REPLACE");
  return keep_command(std::move(command));
}

}  // namespace

bool is_any_keyword(std::string_view word, std::initializer_list<std::string_view> keywords) {
  return std::ranges::any_of(keywords,
                             [&](std::string_view keyword) { return is_keyword(word, keyword); });
}

Conversion convert_dialect(Command command) {
  static const std::map<std::string, Conversion (*)(Command)> converters{
      {"bitop", convert_bitop},
      {"copy", convert_copy},
      {"delex", convert_conditional_deletion},
      {"hgetex", move_fields_to_end<1>},
      {"hpexpireat", move_fields_to_end<1>},
      {"hsetex", move_fields_to_end<2>},
      {"restore-asking", convert_restore},
      {"set", convert_set},
      {"xackdel", convert_stream_deletion<true>},
      {"xadd", convert_stream_trimming},
      {"xdelex", convert_stream_deletion<false>},
      {"xtrim", convert_stream_trimming},
      {"zinterstore", convert_sorted_set_store},
      {"zunionstore", convert_sorted_set_store}};
  const auto found = converters.find(absl::AsciiStrToLower(command[0]));
  if (found == converters.end() || command.size() < 2) return keep_command(std::move(command));
  return found->second(std::move(command));
}

}  // namespace keelkv::migration
