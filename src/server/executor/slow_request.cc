#include "server/executor/slow_request.h"

#include "server/executor/forked_client_request.h"
#include "server/session.h"

namespace keelkv::server {

SlowStart start_slow_request(ShardExecutor& executor, const shard::Operation& operation,
                             const AtomicRequest& request, bool may_fork) {
  Session& session = executor.get_session();
  PortExecutor& port = session.get_port_executor();
  // The receipt of a record group cannot be abridged, so a pop would log its elements.
  may_fork &=
      port.find_shard()->get_log_space_level() == SpaceLevel::kAvailable || !is_plain_pop(request);
  const std::optional<shard::ForkKeys> keys = may_fork ? find_fork_keys(request) : std::nullopt;
  if (!keys || !store::Fork::can_share_keys(port.find_shard()->get_database(), keys->shared)) {
    return {port.get_offloader().try_start(executor, operation, request)};
  }
  shard::Shard& shard = *port.find_shard();
  const shard::Dependency dependency = shard.get_slow_command_runner().start_fork(
      session.get_output().get_gate(), operation, *keys,
      std::make_shared<ForkedClientRequest>(session, operation, request));
  return {!shard.get_command_runner().has_postponed_request(), dependency};
}

}  // namespace keelkv::server
