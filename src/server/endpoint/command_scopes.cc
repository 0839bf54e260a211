#include "server/endpoint/command_scopes.h"

#include <absl/container/flat_hash_map.h>

#include "commands/argument_parsing.h"
#include "server/endpoint/code_calls.h"
#include "server/endpoint/keyspace_calls.h"

namespace keelkv::server {
namespace {

using enum CommandScope::Kind;

constexpr CommandScope kScopes[] = {
    {"dbsize", kAllShards, start_dbsize},
    {"keys", kAllShards, start_keys},
    {"scan", kAllShards, start_scan},
    {"randomkey", kAllShards, start_randomkey},
    {"flushall", kAllShards, start_flush},
    {"flushdb", kAllShards, start_flush},
    {"flushtokens", kAllShards, start_flush},
    {"memory|patterns", kAllShards, start_memory_patterns},
    {"cluster|slot-stats", kAllShards, start_slot_stats},
    {"script|flush", kAllShards, start_flush},
    {"function|load", kAllShards, start_library_change},
    {"function|delete", kAllShards, start_library_change},
    {"function|flush", kAllShards, start_library_change},
    {"function|restore", kAllShards, start_library_change},

    {"script|load", kNestable, start_script_load},
    {"script|exists", kNestable, start_script_exists},
    {"script|show", kNestable, start_script_show},
    {"time", kTime, start_on_first_shard},

    {"cluster|countkeysinslot", kOneSlot},
    {"cluster|getkeysinslot", kOneSlot},

    {"function|dump", kAnyShard},
    {"function|kill", kAnyShard},
    {"function|list", kAnyShard},
    {"function|stats", kAnyShard},
    {"script|kill", kAnyShard},
    {"swapdb", kAnyShard},

    {"wait", kWrittenShards},
    {"waitaof", kWrittenShards},

    {"acl|log", kAllNodes},
    {"client|kill", kAllNodes},
    {"client|list", kAllNodes},
    {"client|pause", kAllNodes},
    {"client|unblock", kAllNodes},
    {"client|unpause", kAllNodes},
    {"commandlog", kAllNodes},
    {"config|resetstat", kAllNodes},
    {"hotkeys", kAllNodes},
    {"info", kAllNodes},
    {"latency", kAllNodes},
    {"memory|stats", kAllNodes},
    {"pubsub", kAllNodes},
    {"slowlog", kAllNodes},

    {"keelkv|prepare", kInternal},
    {"keelkv|read", kInternal},
    {"keelkv|read-slots", kInternal},
    {"keelkv|release", kInternal},
    {"keelkv|await", kInternal},
    {"keelkv|execute", kInternal},
    {"keelkv|execute-read", kInternal},
    {"keelkv|resolve", kInternal},
    {"keelkv|forget", kInternal},
    {"keelkv|validate", kInternal},
    {"keelkv|write-slots", kInternal},

    {"acl"},
    {"asking"},
    {"auth"},
    {"bgrewriteaof"},
    {"bgsave"},
    {"client"},
    {"cluster"},
    {"command"},
    {"config"},
    {"discard"},
    {"echo"},
    {"exec"},
    {"hello"},
    {"host:"},
    {"keelkv"},
    {"lastsave"},
    {"monitor"},
    {"multi"},
    {"ping"},
    {"post"},
    {"psubscribe"},
    {"publish"},
    {"punsubscribe"},
    {"quit"},
    {"readonly"},
    {"readwrite"},
    {"reset"},
    {"role"},
    {"save"},
    {"select"},
    {"shutdown"},
    {"subscribe"},
    {"unsubscribe"},
    {"unwatch"},
};

constexpr CommandScope kHelpScope{"help"};

bool selects_only_server_section(commands::Arguments arguments) {
  return arguments.size() == 2 && commands::is_keyword(arguments[0], "info") &&
         commands::is_keyword(arguments[1], "server");
}

}  // namespace

const CommandScope* find_command_scope(const commands::CommandSpec& spec) {
  static const auto scopes_by_name = [] {
    absl::flat_hash_map<std::string_view, const CommandScope*> scopes;
    for (const CommandScope& scope : kScopes) scopes[scope.name] = &scope;
    return scopes;
  }();
  if (spec.has_keys()) return nullptr;
  if (spec.name.ends_with("|help")) return &kHelpScope;
  auto entry = scopes_by_name.find(spec.name);
  // A subcommand that uses a shard's data needs a row of its own.
  if (entry == scopes_by_name.end() && spec.parent != nullptr && spec.handler == nullptr)
    entry = scopes_by_name.find(spec.parent->name);
  return entry == scopes_by_name.end() ? nullptr : entry->second;
}

std::optional<Slot> find_slot_argument(commands::Arguments arguments) {
  const std::int64_t slot = resp::parse_int64(arguments[2]).value_or(-1);
  return slot >= 0 && std::cmp_less(slot, kSlotCount) ? std::optional<Slot>(slot) : std::nullopt;
}

std::optional<std::string> check_nested_scope(const commands::CommandSpec& spec,
                                              commands::Arguments arguments,
                                              const SlotSet& served_slots) {
  const CommandScope* const scope = find_command_scope(spec);
  if (scope == nullptr) return std::nullopt;
  if (scope->kind == kOneSlot) {
    const std::optional<Slot> slot = find_slot_argument(arguments);
    if (!slot || served_slots[*slot]) return std::nullopt;
    return fmt::format("ERR '{}' names slot {} of another shard", spec.name, *slot);
  }
  if ((scope->kind == kAllShards && !served_slots.all()) ||
      (scope->kind == kAllNodes && !selects_only_server_section(arguments))) {
    return fmt::format("ERR '{}' covers the whole cluster, so send it outside MULTI and scripts",
                       spec.name);
  }
  return std::nullopt;
}

}  // namespace keelkv::server
