#include "migration/translator.h"

#include <algorithm>

#include "base/types.h"
#include "commands/argument_parsing.h"
#include "commands/command_table.h"
#include "migration/dialect.h"
#include "rdb/dump_payload.h"
#include "resp/numbers.h"

namespace keelkv::migration {
namespace {

using commands::is_keyword;
using resp::Arguments;

// StreamReader returns only complete transactions. PFCOUNT only caches its result. XCFGSET
// configures idempotent producers, which KeelKV lacks.
bool is_ignored(std::string_view name) {
  return is_any_keyword(name, {"multi", "exec", "ping", "replconf", "publish", "spublish", "script",
                               "pfcount", "cluster", "xcfgset"});
}

Translation make_reload(std::string_view name) {
  return {.reload_cause = fmt::format("the stream lacks the result of {:?}", name)};
}

// Returns the database that MOVE or COPY writes to, if the command names one.
std::optional<std::uint64_t> find_destination_database(Arguments arguments) {
  if (is_keyword(arguments[0], "move") && arguments.size() > 2)
    return resp::parse_int64(arguments[2]);
  if (!is_keyword(arguments[0], "copy")) return std::nullopt;
  for (std::size_t index = 3; index + 1 < arguments.size(); ++index) {
    if (is_keyword(arguments[index], "db")) return resp::parse_int64(arguments[index + 1]);
  }
  return std::nullopt;
}

void add_request(Translation& translation, client::Command command) {
  const Slot slot = get_key_slot(command[1]);
  translation.requests.push_back({slot, std::move(command)});
}

// A primary replicates a conditional command only if its condition held, so one with independent
// keys can be split by key.
Status append_write(const commands::CommandSpec& spec, Arguments arguments,
                    const commands::KeyIndexes& key_indexes, Translation& translation) {
  const std::string_view name = spec.name;
  if (name == "del" || name == "unlink") {
    for (const std::uint32_t index : key_indexes) {
      add_request(translation, {"UNLINK", std::string(arguments[index])});
    }
    return {};
  }
  if (name == "mset" || name == "msetnx" || name == "msetex") {
    for (const std::uint32_t index : key_indexes) {
      if (key_indexes.back() + 2 > arguments.size()) {
        return make_error(ErrorCode::kInvalidArgument, "its last key has no value");
      }
      client::Command command{"SET", std::string(arguments[index]),
                              std::string(arguments[index + 1])};
      for (const std::string_view option : arguments.subspan(key_indexes.back() + 2)) {
        if (!is_any_keyword(option, {"nx", "xx"})) command.emplace_back(option);
      }
      add_request(translation, std::move(command));
    }
    return {};
  }
  const Slot slot = get_key_slot(arguments[key_indexes.front()]);
  for (const std::uint32_t index : std::span(key_indexes).subspan(1)) {
    if (get_key_slot(arguments[index]) == slot) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "key {:?} is in another slot; give both keys the same hash tag",
                      arguments[index].substr(0, 200));
  }
  translation.requests.push_back({slot, {arguments.begin(), arguments.end()}});
  translation.has_large_result = key_indexes.size() > 1 || name == "restore";
  return {};
}

// `converted` is the result of convert_dialect() for `arguments`.
bool drops_producer_state(Arguments arguments, Arguments converted) {
  if (is_keyword(arguments[0], "xadd")) {
    const auto is_option = [](std::string_view text) {
      return is_any_keyword(text, {"idmp", "idmpauto"});
    };
    return converted.size() < arguments.size() && std::ranges::count_if(converted, is_option) <
                                                      std::ranges::count_if(arguments, is_option);
  }
  if (!is_any_keyword(arguments[0], {"restore", "restore-asking"}) || arguments.size() < 4)
    return false;
  const std::string_view payload = arguments[3];
  if (!payload.starts_with(static_cast<char>(rdb::Type::kRedisStream4)) &&
      !payload.starts_with(static_cast<char>(rdb::Type::kRedisStream5))) {
    return false;
  }
  // The target reports an invalid payload.
  const Result<rdb::PayloadContents> contents = rdb::open_payload(payload);
  if (!contents) return false;
  const Result<rdb::Value> value = rdb::restore_value(*contents, kGiB);
  return value && rdb::get_producer_deadline(*value) > get_unix_milliseconds();
}

}  // namespace

Result<Translation> translate_command(Arguments arguments, std::optional<std::uint64_t> database,
                                      std::uint64_t& selected_database) {
  static const commands::CommandTable table;
  const std::string_view name = arguments[0];
  std::string_view key = arguments.size() > 1 ? arguments[1] : "";
  const auto make_failure = [&](std::string_view cause) {
    return make_error(ErrorCode::kInvalidArgument, "cannot reproduce {:?} of key {:?}: {}",
                      name.substr(0, 200), key.substr(0, 200), cause);
  };

  if (is_keyword(name, "select")) {
    const std::optional<std::int64_t> index = resp::parse_int64(key);
    if (!index) return make_failure("the database index is not an integer");
    selected_database = *index;
    return {};
  }
  const bool is_selected = selected_database == database.value_or(0);
  if (is_keyword(name, "flushdb")) return is_selected ? make_reload(name) : Translation();
  if (is_any_keyword(name, {"flushall", "swapdb", "sflush", "trimslots"}) ||
      (is_keyword(name, "cluster") && is_keyword(key, "flushslot"))) {
    return make_reload(name);
  }
  if (is_ignored(name)) return {};
  if (is_keyword(name, "xidmprecord"))
    return Translation{.drops_producer_state = is_selected && arguments.size() > 1};
  // Every source shard replicates these, in no common order, so copy_libraries() applies them.
  if (is_keyword(name, "function")) return Translation{.changes_libraries = true};

  const std::uint64_t destination =
      find_destination_database(arguments).value_or(selected_database);
  if (database && !is_selected && destination != *database) return {};
  if (database && destination != selected_database) {
    if (!is_selected) return make_reload(name);
    Translation translation;
    if (is_keyword(name, "move")) add_request(translation, {"UNLINK", std::string(key)});
    return translation;
  }
  if (!is_selected || destination != selected_database) {
    return make_failure(
        fmt::format("it is in database {}, but a cluster has only one; choose the database to "
                    "import with --database",
                    is_selected ? destination : selected_database));
  }

  const auto commands = convert_dialect({arguments.begin(), arguments.end()});
  if (!commands) return make_reload(name);
  Translation translation;
  for (const client::Command& command : *commands) {
    const std::vector<std::string_view> converted(command.begin(), command.end());
    const commands::CommandSpec* const spec = table.resolve_command(converted);
    if (spec == nullptr) return make_failure("KeelKV does not have this command");
    const commands::KeyIndexes key_indexes = commands::get_key_indexes(*spec, converted);
    if (key_indexes.empty() || !spec->has_flag(commands::kWrite)) {
      return make_failure("it is not a write with known keys");
    }
    key = converted[key_indexes.front()];
    const Status status = append_write(*spec, converted, key_indexes, translation);
    if (!status) return make_failure(status.error().message);
    translation.drops_producer_state |= drops_producer_state(arguments, converted);
    key = arguments[1];
  }
  return translation;
}

}  // namespace keelkv::migration
