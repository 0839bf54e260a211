#include "server/executor/access_policy.h"

#include "server/executor/port_executor.h"

namespace keelkv::server {

// A command without keys addresses this copy, so a replica answers it. The exception is a client
// that connected while the copy was the primary, and may rely on that.
bool AccessPolicy::may_replica_answer_keyless(std::uint32_t flags) const {
  return port_.get_role() == shard::Role::kReplica && (flags & commands::kWrite) == 0 &&
         (is_read_only_ || connection_time_ > port_.get_demotion_time());
}

bool AccessPolicy::may_run_on_replica(const commands::CommandSpec& spec,
                                      commands::Arguments arguments) const {
  if (port_.get_role() != shard::Role::kReplica) return false;
  // Clients continue a scan on the node that began it, which still has every key that it had then.
  if (spec.has_flag(commands::kHasCursor)) return arguments[1] != "0";
  // Some clients send these to every node. The others must first learn that the primary changed.
  return spec.has_flag(commands::kAllowReplica) &&
         std::max(connection_time_, role_refusal_time_) > port_.get_demotion_time();
}

// No MOVED can answer a command without keys. CLUSTERDOWN makes a client fetch the topology again,
// whereas redis-py would repeat READONLY for as long as it sends no other command.
Failure AccessPolicy::make_keyless_refusal() {
  Failure failure = port_.get_locator().make_refusal(std::nullopt);
  if (failure.outcome != Outcome::kReadOnly) return failure;
  role_refusal_time_ = port_.read_clock();
  if (is_read_only_ && port_.get_demotion_time() == MonotonicTime::min()) return failure;
  return {Outcome::kUnavailable, std::string(kNotPrimaryError)};
}

}  // namespace keelkv::server
