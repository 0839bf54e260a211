#include "migration/translator.h"

#include <algorithm>

#include "commands/argument_parsing.h"
#include "commands/command_table.h"
#include "migration/deadlines.h"
#include "migration/slot_writer.h"
#include "rdb/dump_payload.h"
#include "resp/numbers.h"

namespace keelkv::migration {
namespace {

using commands::is_keyword;
using resp::Arguments;

bool is_any_keyword(std::string_view word, std::initializer_list<std::string_view> keywords) {
  return std::ranges::any_of(keywords,
                             [&](std::string_view keyword) { return is_keyword(word, keyword); });
}

// Nobody reads the target before the cutover, which falls between two transactions, so MULTI and
// EXEC are not needed. The cutover copies the function libraries. PFCOUNT only caches its result.
bool is_ignored(std::string_view name) {
  return is_any_keyword(name, {"multi", "exec", "ping", "replconf", "publish", "spublish", "script",
                               "function", "pfcount", "cluster"});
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

// Since Redis 7.0, a primary converts every deadline to that form.
std::unexpected<Error> make_deadline_error() {
  return make_error(ErrorCode::kInvalidArgument, "its deadline is not in Unix milliseconds");
}

// This and the next functions return whether the command has a deadline.
Result<bool> postpone_argument(std::string& argument) {
  const std::optional<std::int64_t> deadline = resp::parse_int64(argument);
  if (!deadline) return make_deadline_error();
  KEELKV_ASSIGN_OR_RETURN(const UnixMilliseconds postponed, postpone_deadline(*deadline));
  argument = std::to_string(postponed);
  return true;
}

Result<bool> postpone_option(client::Command& command, std::size_t first_index) {
  for (std::size_t index = first_index; index + 1 < command.size(); ++index) {
    const std::string& option = command[index];
    if (is_keyword(option, "fields")) break;
    if (is_keyword(option, "pxat")) return postpone_argument(command[index + 1]);
    if (is_any_keyword(option, {"ex", "px", "exat"})) return make_deadline_error();
    if (is_any_keyword(option, {"ifeq", "ifne"})) ++index;
  }
  return false;
}

Result<bool> postpone_payload(std::string& payload) {
  KEELKV_ASSIGN_OR_RETURN(const rdb::PayloadContents contents, rdb::open_payload(payload));
  KEELKV_ASSIGN_OR_RETURN(rdb::Value value, rdb::restore_value(contents, SIZE_MAX));
  KEELKV_ASSIGN_OR_RETURN(const bool has_deadlines, postpone_field_deadlines(value));
  if (has_deadlines) payload = rdb::dump_value(rdb::make_view(value));
  return has_deadlines;
}

// Returns the fields whose deadlines `command` sets, or none if the whole hash must be indexed.
std::vector<std::string> list_indexed_fields(std::string_view name,
                                             const client::Command& command) {
  if (!is_any_keyword(name, {"hsetex", "hgetex", "hpexpireat"}) ||
      command.size() > kMaxScriptArgumentCount) {
    return {};
  }
  std::size_t index = 2;
  while (index < command.size() && !is_keyword(command[index], "fields")) ++index;
  std::vector<std::string> fields;
  for (index += 2; index < command.size(); index += name == "hsetex" ? 2 : 1) {
    fields.push_back(command[index]);
  }
  return fields;
}

// Appends `command`, whose lowercase name is `name`, and the update of the deadline index. `key` is
// its last key, which is the destination of RENAME and COPY.
Status append_command(std::string_view name, std::string_view key, client::Command command,
                      Translation& translation) {
  bool has_key_deadline = false;
  bool has_field_deadlines = name == "rename" || name == "renamenx" || name == "copy";
  if (name == "set" || name == "getex") {
    KEELKV_ASSIGN_OR_RETURN(has_key_deadline, postpone_option(command, name == "set" ? 3 : 2));
  } else if (name == "pexpireat") {
    // The condition held, but a cutover may have restored the deadline that it compares with.
    command.resize(3);
    KEELKV_ASSIGN_OR_RETURN(has_key_deadline, postpone_argument(command[2]));
  } else if (name == "hsetex" || name == "hgetex") {
    KEELKV_ASSIGN_OR_RETURN(has_field_deadlines, postpone_option(command, 2));
  } else if (name == "hpexpireat") {
    // The script of SlotWriter looks for this spelling.
    command[0] = name;
    KEELKV_ASSIGN_OR_RETURN(has_field_deadlines, postpone_argument(command[2]));
  } else if (name == "restore") {
    KEELKV_ASSIGN_OR_RETURN(has_field_deadlines, postpone_payload(command[3]));
    if (command[2] != "0") {
      KEELKV_ASSIGN_OR_RETURN(has_key_deadline, postpone_argument(command[2]));
    }
  } else if (is_any_keyword(name, {"expire", "pexpire", "expireat", "setex", "psetex", "hexpire",
                                   "hpexpire", "hexpireat"})) {
    return make_deadline_error();
  }
  std::vector<client::Request>& requests = translation.requests;
  std::vector<std::string> fields = list_indexed_fields(name, command);
  requests.push_back({get_key_slot(key), std::move(command)});
  if (has_field_deadlines && !fields.empty()) {
    requests.push_back(make_field_index_insertion(key, std::move(fields)));
  } else if (has_field_deadlines) {
    requests.push_back(make_index_insertion(key, DeadlineScope::kKeyAndFields));
  } else if (has_key_deadline) {
    requests.push_back(make_index_insertion(key, DeadlineScope::kKey));
  } else if (name == "unlink") {
    requests.push_back(make_index_removal(key));
  }
  return {};
}

// A primary replicates a conditional command only if its condition held, so one with independent
// keys can be split by key.
Result<Translation> translate_write(std::string_view name, Arguments arguments,
                                    const commands::KeyIndexes& key_indexes) {
  Translation translation;
  if (name == "del" || name == "unlink") {
    for (const std::uint32_t index : key_indexes) {
      KEELKV_RETURN_IF_ERROR(append_command(
          "unlink", arguments[index], {"UNLINK", std::string(arguments[index])}, translation));
    }
    return translation;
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
      KEELKV_RETURN_IF_ERROR(
          append_command("set", arguments[index], std::move(command), translation));
    }
    return translation;
  }
  const Slot slot = get_key_slot(arguments[key_indexes.front()]);
  for (const std::uint32_t index : std::span(key_indexes).subspan(1)) {
    if (get_key_slot(arguments[index]) == slot) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "key {:?} is in another slot; give both keys the same hash tag",
                      arguments[index].substr(0, 200));
  }
  client::Command command(arguments.begin(), arguments.end());
  // This drops the option DB, which names the migrated database.
  if (name == "copy") command = {"COPY", command[1], command[2], "REPLACE"};
  KEELKV_RETURN_IF_ERROR(
      append_command(name, arguments[key_indexes.back()], std::move(command), translation));
  return translation;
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
  if (is_keyword(name, "flushdb")) return Translation{.needs_reload = is_selected};
  if (is_any_keyword(name, {"flushall", "swapdb", "sflush", "trimslots"}) ||
      (is_keyword(name, "cluster") && is_keyword(key, "flushslot"))) {
    return Translation{.needs_reload = true};
  }
  if (is_ignored(name)) return {};
  if (is_keyword(name, "restore-asking")) {
    std::vector<std::string_view> renamed(arguments.begin(), arguments.end());
    renamed[0] = "RESTORE";
    return translate_command(renamed, database, selected_database);
  }

  const std::uint64_t destination =
      find_destination_database(arguments).value_or(selected_database);
  if (database && !is_selected && destination != *database) return {};
  if (destination != selected_database) return make_failure("it uses two databases");
  if (!is_selected) {
    return make_failure(
        fmt::format("it is in database {}, but a cluster has only one; choose the database to "
                    "import with --database",
                    selected_database));
  }

  const commands::CommandSpec* const spec = table.resolve_command(arguments);
  if (spec == nullptr) return make_failure("KeelKV does not have this command");
  const commands::KeyIndexes key_indexes = commands::get_key_indexes(*spec, arguments);
  if (key_indexes.empty() || !spec->has_flag(commands::kWrite)) {
    return make_failure("it is not a write with known keys");
  }
  key = arguments[key_indexes.front()];
  Result<Translation> translation = translate_write(spec->name, arguments, key_indexes);
  if (!translation) return make_failure(translation.error().message);
  return translation;
}

}  // namespace keelkv::migration
