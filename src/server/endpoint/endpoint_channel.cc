#include "server/endpoint/endpoint_channel.h"

#include "server/connection/client_connection.h"

namespace keelkv::server {

bool EndpointChannel::accepts_request(const commands::CommandSpec& spec) {
  return is_forwarded(spec) || (spec.has_flag(kExecutesQueue) && accepts_block());
}

Dispatch EndpointChannel::submit_request(const ClientRequest& /*request*/) {
  return client_.refuse_request(
      make_unavailability("This endpoint has no stream to the shard; nothing was executed"));
}

}  // namespace keelkv::server
