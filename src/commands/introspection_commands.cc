// This file implements COMMAND and its subcommands, which cluster clients use to find the keys of a
// request.
#include <algorithm>
#include <functional>
#include <utility>
#include <vector>

#include "base/glob.h"
#include "commands/argument_parsing.h"
#include "commands/command_table.h"
#include "commands/environment.h"
#include "commands/families.h"
#include "commands/help.h"

namespace keelkv::commands {
namespace {

using resp::ReplyWriter;

constexpr std::pair<CommandFlag, std::string_view> kFlagNames[] = {
    {kWrite, "write"},       {kReadOnly, "readonly"},
    {kDenyOom, "denyoom"},   {kAdmin, "admin"},
    {kPubSub, "pubsub"},     {kNoScript, "noscript"},
    {kBlocking, "blocking"}, {kAllowLoading, "loading"},
    {kAllowStale, "stale"},  {kSkipSlowLog, "skip_commandlog"},
    {kFast, "fast"},         {kNoAuth, "no_auth"},
    {kNoMulti, "no_multi"}};

std::vector<const CommandSpec*> select_commands(
    const Environment& environment, const std::function<bool(const CommandSpec&)>& predicate) {
  std::vector<const CommandSpec*> selected;
  for (const CommandSpec& spec : environment.get_command_table().get_commands()) {
    if (predicate(spec)) selected.push_back(&spec);
  }
  return selected;
}

// Returns the commands in `names`, null for an unknown one, or all top-level commands if `names`
// is empty.
std::vector<const CommandSpec*> find_commands(const Environment& environment, Arguments names) {
  if (names.empty()) {
    return select_commands(environment, [](const CommandSpec& spec) { return !spec.parent; });
  }
  std::vector<const CommandSpec*> found;
  for (const std::string_view name : names) {
    found.push_back(environment.get_command_table().find_command(name));
  }
  return found;
}

void write_name_set(const std::vector<std::string>& names, ReplyWriter& reply) {
  reply.write_set_header(names.size());
  for (const std::string& name : names) reply.write_simple_string(name);
}

void write_flags(const CommandSpec& spec, ReplyWriter& reply) {
  std::vector<std::string> names;
  for (const auto& [flag, name] : kFlagNames) {
    if (spec.has_flag(flag)) names.emplace_back(name);
  }
  if (spec.has_movable_keys()) names.emplace_back("movablekeys");
  write_name_set(names, reply);
}

void write_categories(const CommandSpec& spec, ReplyWriter& reply) {
  std::vector<std::string> names;
  for (std::size_t bit = 0; bit < std::size(kAclCategoryNames); ++bit) {
    if (((spec.categories >> bit) & 1) != 0) {
      names.push_back(fmt::format("@{}", kAclCategoryNames[bit]));
    }
  }
  write_name_set(names, reply);
}

// The table does not record access per key, so every key gets the command's widest access.
void write_key_flags(const CommandSpec& spec, ReplyWriter& reply) {
  if (spec.has_flag(kChannelKeys)) {
    write_name_set({"not_key"}, reply);
  } else if (spec.has_flag(kReadOnly)) {
    write_name_set({"RO", "access"}, reply);
  } else {
    write_name_set({"RW", "access", "update"}, reply);
  }
}

using SearchParameters = std::initializer_list<std::pair<std::string_view, int>>;

void write_key_search(std::string_view step_name, std::string_view type,
                      SearchParameters parameters, ReplyWriter& reply) {
  reply.write_bulk_string(step_name);
  reply.write_map_header(2);
  reply.write_bulk_string("type");
  reply.write_bulk_string(type);
  reply.write_bulk_string("spec");
  reply.write_map_header(parameters.size());
  for (const auto& [name, value] : parameters) {
    reply.write_bulk_string(name);
    reply.write_integer(value);
  }
}

void write_key_specs(const CommandSpec& spec, ReplyWriter& reply) {
  const KeySpec& keys = spec.keys;
  const std::size_t position = reply.get_position();
  std::size_t key_spec_count = 0;
  const auto begin_key_spec = [&] {
    ++key_spec_count;
    reply.write_map_header(3);
    reply.write_bulk_string("flags");
    write_key_flags(spec, reply);
  };
  if (keys.first != 0) {
    const int last_offset = keys.last < 0 ? keys.last : keys.last - keys.first;
    begin_key_spec();
    write_key_search("begin_search", "index", {{"index", keys.first}}, reply);
    write_key_search("find_keys", "range",
                     {{"lastkey", last_offset}, {"keystep", keys.step}, {"limit", 0}}, reply);
  }
  if (keys.count_index != 0) {
    begin_key_spec();
    write_key_search("begin_search", "index", {{"index", keys.count_index}}, reply);
    write_key_search("find_keys", "keynum", {{"keynumidx", 0}, {"firstkey", 1}, {"keystep", 1}},
                     reply);
  }
  if (keys.find_keys != nullptr) {
    begin_key_spec();
    write_key_search("begin_search", "unknown", {}, reply);
    write_key_search("find_keys", "unknown", {}, reply);
  }
  reply.insert_set_header(position, key_spec_count);
}

void write_command_info(const CommandSpec& spec, ReplyWriter& reply) {
  reply.write_array_header(10);
  reply.write_bulk_string(spec.name);
  reply.write_integer(spec.arity);
  write_flags(spec, reply);
  reply.write_integer(spec.keys.first);
  reply.write_integer(spec.keys.last);
  reply.write_integer(spec.keys.step);
  write_categories(spec, reply);
  reply.write_set_header(0);  // These are the tips.
  write_key_specs(spec, reply);
  reply.write_array_header(spec.subcommands.size());
  for (const CommandSpec& subcommand : spec.subcommands) write_command_info(subcommand, reply);
}

void write_command_docs(const CommandSpec& spec, ReplyWriter& reply) {
  reply.write_bulk_string(spec.name);
  reply.write_map_header(spec.subcommands.empty() ? 3 : 4);
  for (const std::string_view text : {"since", "1.0.0", "group", "keelkv", "summary"}) {
    reply.write_bulk_string(text);
  }
  reply.write_bulk_string(spec.syntax);
  if (spec.subcommands.empty()) return;
  reply.write_bulk_string("subcommands");
  reply.write_map_header(spec.subcommands.size());
  for (const CommandSpec& subcommand : spec.subcommands) write_command_docs(subcommand, reply);
}

void execute_command_info(Environment& environment, Arguments arguments, ReplyWriter& reply) {
  const auto specs =
      find_commands(environment, arguments.subspan(std::min<std::size_t>(2, arguments.size())));
  reply.write_array_header(specs.size());
  for (const CommandSpec* spec : specs) {
    spec == nullptr ? reply.write_null() : write_command_info(*spec, reply);
  }
}

void execute_command_docs(Environment& environment, Arguments arguments, ReplyWriter& reply) {
  auto specs = find_commands(environment, arguments.subspan(2));
  std::erase(specs, nullptr);
  reply.write_map_header(specs.size());
  for (const CommandSpec* spec : specs) write_command_docs(*spec, reply);
}

void execute_command_count(Environment& environment, Arguments /*arguments*/, ReplyWriter& reply) {
  reply.write_integer(find_commands(environment, {}).size());
}

std::function<bool(const CommandSpec&)> parse_list_filter(ArgumentReader& reader) {
  if (!reader.accept_keyword("filterby", 2)) return [](const CommandSpec&) { return true; };
  const std::string_view kind = reader.read_next();
  const std::string_view value = reader.read_next();
  if (is_keyword(kind, "pattern")) {
    return [value](const CommandSpec& spec) { return match_glob(value, spec.name, true); };
  }
  if (!is_keyword(kind, "aclcat") && !is_keyword(kind, "module")) throw_syntax_error();
  std::uint32_t mask = 0;
  for (std::size_t bit = 0; bit < std::size(kAclCategoryNames); ++bit) {
    if (is_keyword(kind, "aclcat") && is_keyword(value, kAclCategoryNames[bit])) mask = 1U << bit;
  }
  return [mask](const CommandSpec& spec) { return (spec.categories & mask) != 0; };
}

void execute_command_list(Environment& environment, Arguments arguments, ReplyWriter& reply) {
  ArgumentReader reader(arguments, 2);
  const auto specs = select_commands(environment, parse_list_filter(reader));
  reader.expect_end();
  reply.write_array_header(specs.size());
  for (const CommandSpec* spec : specs) reply.write_bulk_string(spec->name);
}

template <bool kWithFlags>
void execute_command_getkeys(Environment& environment, Arguments arguments, ReplyWriter& reply) {
  const Arguments request = arguments.subspan(2);
  const CommandTable& table = environment.get_command_table();
  if (table.find_command(request[0]) == nullptr) throw_error("ERR Invalid command specified");
  const CommandSpec* spec = table.resolve_command(request);
  if (spec == nullptr) throw_error("ERR Invalid number of arguments specified for command");
  if (!spec->has_keys()) throw_error("ERR The command has no key arguments");
  const KeyIndexes indexes = get_key_indexes(*spec, request);
  if (indexes.empty() && (spec->categories & kScriptingCategory) == 0) {
    throw_error("ERR Invalid arguments specified for command");
  }
  reply.write_array_header(indexes.size());
  for (const std::uint32_t index : indexes) {
    if (kWithFlags) reply.write_array_header(2);
    reply.write_bulk_string(request[index]);
    if (kWithFlags) write_key_flags(*spec, reply);
  }
}

constexpr CommandSpec make_row(std::string_view name, int arity, SessionHandler handler,
                               std::string_view syntax = {}) {
  return {name,    arity, kAllowLoading | kAllowStale, kNoKeys, kConnectionCategory, nullptr,
          handler, syntax};
}

constexpr CommandSpec kCommands[] = {
    make_row("command", -1, execute_command_info),
    make_row("command|count", 2, execute_command_count),
    make_row("command|docs", -2, execute_command_docs, "[name ...]"),
    make_row("command|getkeys", -3, execute_command_getkeys<false>, "command [arg ...]"),
    make_row("command|getkeysandflags", -3, execute_command_getkeys<true>, "command [arg ...]"),
    make_row("command|info", -2, execute_command_info, "[name ...]"),
    make_row("command|list", -2, execute_command_list,
             "[FILTERBY ACLCAT category | PATTERN pattern]"),
    make_help_command("command|help", kConnectionCategory),
};

}  // namespace

std::span<const CommandSpec> get_introspection_commands() { return kCommands; }

}  // namespace keelkv::commands
