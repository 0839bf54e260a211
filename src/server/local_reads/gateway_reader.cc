#include "server/local_reads/gateway_reader.h"

#include "server/session.h"

namespace keelkv::server {

void GatewayReader::try_start_read(const Session& client, const ClientRequest& request) {
  const MonotonicTime now = get_port().read_clock();
  const ReadPromise* const promise = request_read(now);
  if (promise == nullptr) return;
  reply_.clear();
  confirmation_ =
      try_execute_read({*request.spec, request.arguments, *request.slot, client.get_user_name(),
                        client.get_user()->get_id(), client.get_reply().is_resp3()},
                       *promise, now, reply_);
}

void GatewayReader::finish_first_read(bool is_confirmed) {
  confirmation_.reset();
  const std::string reply = std::move(reply_);
  callback_(is_confirmed ? std::optional<std::string_view>(reply) : std::nullopt);
}

}  // namespace keelkv::server
