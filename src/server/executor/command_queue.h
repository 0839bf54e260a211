#pragma once

#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "base/slot.h"
#include "commands/command_spec.h"
#include "server/executor/owned_arguments.h"

namespace keelkv::server {

struct QueuedCommand {
  const commands::CommandSpec* spec = nullptr;
  OwnedArguments arguments;
};

// The requests between MULTI and EXEC.
struct CommandQueue : std::enable_shared_from_this<CommandQueue> {
  void add_command(const commands::CommandSpec& spec, commands::Arguments arguments,
                   std::optional<Slot> command_slot) {
    if (command_slot) {
      has_several_slots |=
          std::exchange(slot, command_slot).value_or(*command_slot) != *command_slot;
    }
    flags |= spec.flags;
    has_audited_command |= spec.is_audited;
    commands.push_back({&spec, OwnedArguments(arguments)});
    memory_bytes += commands.back().arguments.get_memory_bytes();
  }

  std::vector<QueuedCommand> commands;
  std::uint32_t flags = 0;  // This is the union of the commands' flags.
  std::optional<Slot> slot;
  std::size_t memory_bytes = 0;
  bool has_rejected_command = false;
  // A command has got QUEUED in place of its refusal. This implies `has_rejected_command`.
  bool has_hidden_refusal = false;
  bool has_visible_error = false;
  bool has_several_slots = false;
  bool has_audited_command = false;
};

}  // namespace keelkv::server
