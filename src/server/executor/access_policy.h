#pragma once

#include <optional>
#include <string>

#include "commands/command_spec.h"
#include "server/executor/failure.h"
#include "shard/shard.h"

namespace keelkv::server {

class PortExecutor;

inline constexpr std::uint32_t kWriteFlags = commands::kWrite | commands::kMayWrite;

// Decides which of one client's requests need the primary, and how a replica refuses them.
class AccessPolicy {
 public:
  AccessPolicy(PortExecutor& port, MonotonicTime connection_time)
      : port_(port), connection_time_(connection_time) {}

  // READONLY sets this.
  bool is_read_only() const { return is_read_only_; }
  void set_read_only(bool is_read_only) { is_read_only_ = is_read_only; }

  // `flags` are those of a command, or the union of a block's.
  shard::Access select_access(std::uint32_t flags, bool has_slot) const {
    if (!has_slot && may_replica_answer_keyless(flags)) [[unlikely]] {
      return shard::Access::kReplicaRead;
    }
    if ((flags & kWriteFlags) != 0) return shard::Access::kWrite;
    return has_slot && is_read_only_ ? shard::Access::kReplicaRead : shard::Access::kRead;
  }

  // Returns whether this copy is a replica that answers a command without keys even for a client
  // that connected while it was the primary.
  bool may_run_on_replica(const commands::CommandSpec& spec, commands::Arguments arguments) const;

  // Returns the failure of a command without keys that the shard has not admitted.
  Failure make_keyless_refusal();

 private:
  bool may_replica_answer_keyless(std::uint32_t flags) const;

  bool is_read_only_ = false;
  PortExecutor& port_;
  const MonotonicTime connection_time_;
  // This is when a command without keys was last refused because the copy is a replica.
  MonotonicTime role_refusal_time_ = MonotonicTime::min();
};

}  // namespace keelkv::server
