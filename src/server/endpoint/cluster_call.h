// This file defines how an endpoint executes one command on many shards. See
// docs/contributors/cluster-commands.md.
#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <memory>

#include "base/memory_budget.h"
#include "commands/command_table.h"
#include "commands/slot_scope.h"
#include "control/topology.h"
#include "resp/reply_parser.h"
#include "server/executor/failure.h"
#include "server/executor/owned_arguments.h"

namespace keelkv::server {

using SlotRanges = std::vector<SlotRange>;

inline constexpr SlotRange kAllSlots{0, kSlotCount - 1};

// Represents one shard's answer.
struct ShardPart {
  std::optional<Failure> failure;  // An error reply of the command is a failure too.
  commands::SlotScope scope;       // It has no ranges if the shard has not run the command.
  std::string_view reply;
};

// Represents the end of a command that was to cover some slots.
struct Coverage {
  std::optional<Failure> failure;  // This is the first one.
  std::size_t covered_slot_count = 0;
};

// Holds one client's command while shards execute it. The handlers of its requests own it, so it
// ends with them or with its connection. It performs no I/O.
class ClusterCall : public std::enable_shared_from_this<ClusterCall> {
 public:
  using ReplyHandler = std::function<void(const Failure* failure, std::string_view reply)>;
  using PartHandler = std::function<void(const ShardPart&)>;

  struct Options {
    const commands::CommandTable& commands;
    resp::Protocol protocol = resp::Protocol::kResp2;
    std::size_t max_reply_bytes = SIZE_MAX;
    MemoryBudget* memory_budget = nullptr;
  };

  struct Cover {
    OwnedArguments command;
    SlotRanges ranges = {kAllSlots};
    std::int64_t value = 0;  // See SlotScope.
    // Otherwise no further request follows a failure.
    bool continues_after_failure = false;
    // Gets each part that has not failed. It may throw CommandError, which counts as a failure.
    PartHandler handle_part = [](const ShardPart&) {};
    std::function<void(const Coverage&)> finish;
  };

  ClusterCall(const Options& options, commands::Arguments arguments)
      : options_(options),
        arguments_(arguments),
        reservation_(options.memory_budget, MemoryUse::kOutput) {}
  virtual ~ClusterCall() = default;

  commands::Arguments get_arguments() const { return arguments_.get(); }

  // Executes `command` on the shard of the first slot of `scope`, for the slots that it serves.
  void submit_part(commands::Arguments command, const commands::SlotScope& scope,
                   PartHandler handle_part);
  // Executes the command for each slot exactly once, wherever that is or moves to.
  void cover_slots(Cover cover);
  // Returns the slots of `ranges` by their owners in the topology.
  std::vector<SlotRanges> group_by_owner(const SlotRanges& ranges) const;

  // Charges `byte_count` more bytes of the reply. Throws CommandError at a limit.
  void reserve_reply_bytes(std::size_t byte_count);
  // Exactly one of these ends the call, once no request is unanswered.
  void finish_with_writer(absl::FunctionRef<void(resp::ReplyWriter&)> write_reply);
  void finish_with_part(const ShardPart& part);
  // Ends a write with `reply`. If it has covered only some slots, its outcome is uncertain.
  void finish_write(const Coverage& coverage, std::string_view reply);
  virtual void finish_with_reply(std::string_view reply) = 0;
  virtual void finish_with_failure(Failure failure) = 0;

  virtual const control::Topology& get_topology() const = 0;
  // Executes `request` on the shard of `slot`, exactly once if it `needs_receipt`. Calls
  // `handle_reply` later.
  virtual void submit_request(Slot slot, std::string request, bool needs_receipt,
                              ReplyHandler handle_reply) = 0;

 private:
  const Options options_;
  const OwnedArguments arguments_;
  MemoryReservation reservation_;
};

using SharedCall = std::shared_ptr<ClusterCall>;

}  // namespace keelkv::server
