// This file decides what each command without keys means on an endpoint.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/slot.h"
#include "commands/command_spec.h"

namespace keelkv::server {

class ClusterCall;

struct CommandScope {
  enum class Kind : std::uint8_t {
    kConnection,  // It concerns the connection, or state that each node has for the whole cluster.
    kAnyShard,    // Every shard gives the same reply.
    kOneSlot,     // Its third argument is the slot.
    kNestable,    // `start` covers the shards. In a block or script, its own shard suffices.
    kTime,        // A copy on the worker answers, or else `start` asks a shard.
    kWrittenShards,  // The channel covers the shards to which the connection has written.
    kAllShards,      // `start` covers the shards.
    kAllNodes,       // Its handler asks every node.
    kInternal,       // No client may send it.
  };

  std::string_view name;  // This is a command, a subcommand, or the parent of the remaining ones.
  Kind kind = Kind::kConnection;
  void (*start)(const std::shared_ptr<ClusterCall>& call) = nullptr;
};

// Returns null for a command with keys.
const CommandScope* find_command_scope(const commands::CommandSpec& spec);

// Returns the slot of a command of Kind::kOneSlot, unless that is invalid.
std::optional<Slot> find_slot_argument(commands::Arguments arguments);

// Returns the error if a block or script of an endpoint's client, on a shard that serves
// `served_slots`, would get only a part of the cluster's answer.
std::optional<std::string> check_nested_scope(const commands::CommandSpec& spec,
                                              commands::Arguments arguments,
                                              const SlotSet& served_slots);

}  // namespace keelkv::server
