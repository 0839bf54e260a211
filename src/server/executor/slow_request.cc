#include "server/executor/slow_request.h"

#include "server/executor/forked_client_request.h"
#include "server/executor/request_runner.h"

namespace keelkv::server {

SlowStart start_slow_request(RequestRunner& client, const shard::Request& shard_request,
                             const AtomicRequest& request, bool may_fork) {
  PortExecutor& port = client.get_port_executor();
  const std::optional<shard::ForkKeys> keys = may_fork ? find_fork_keys(request) : std::nullopt;
  if (!keys || !store::Fork::can_share_keys(port.find_shard()->get_database(), keys->shared)) {
    return {port.get_offloader().try_start(client, shard_request, request)};
  }
  shard::Shard& shard = *port.find_shard();
  const shard::Dependency dependency = shard.get_slow_command_runner().start_fork(
      client.get_output().get_gate(), shard_request, *keys,
      std::make_shared<ForkedClientRequest>(client, shard_request, request));
  return {!shard.get_command_runner().has_postponed_request(), dependency};
}

}  // namespace keelkv::server
