#include "server/cross_shard/script_preparation.h"

#include "server/endpoint/cluster_dispatch.h"
#include "server/endpoint/code_calls.h"
#include "server/executor/port_executor.h"

namespace keelkv::server::cross_shard {
namespace {

class ScriptCopyCall final : public ClusterCall {
 public:
  ScriptCopyCall(PortExecutor& port, resp::Protocol protocol, commands::Arguments shas,
                 RequestSender send_request)
      : ClusterCall({port.get_context().commands, protocol}, shas),
        port_(port),
        send_request_(std::move(send_request)) {}

  void finish_with_reply(std::string_view /*reply*/) override {}
  void finish_with_failure(Failure /*failure*/) override {}
  const control::Topology& get_topology() const override { return port_.get_topology(); }
  void submit_request(Slot slot, std::string request, bool /*needs_receipt*/,
                      ReplyHandler handle_reply) override {
    send_request_(slot, std::move(request),
                  [handle_reply = std::move(handle_reply)](const InternalReply& reply) {
                    handle_reply(reply.failure ? &*reply.failure : nullptr, reply.bytes);
                  });
  }

 private:
  PortExecutor& port_;
  const RequestSender send_request_;
};

}  // namespace

void copy_request_scripts(PortExecutor& port, resp::Protocol protocol, const CommandQueue& queue,
                          Slot slot, RequestSender send_request) {
  ShaList shas = list_shas(queue);
  if (!remove_known_scripts(port, slot, shas)) return;
  copy_scripts(std::make_shared<ScriptCopyCall>(port, protocol, shas, std::move(send_request)),
               slot, make_script_recorder(port, slot));
}

void forget_request_scripts(PortExecutor& port, const CommandQueue& queue, Slot slot) {
  const control::ShardRoute* const route = port.get_topology().find_slot_owner(slot);
  if (route == nullptr) return;
  for (const std::string_view sha : list_shas(queue))
    port.get_known_scripts().remove(route->id, sha);
}

}  // namespace keelkv::server::cross_shard
