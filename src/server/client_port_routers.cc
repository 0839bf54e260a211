// The part of an endpoint's ClientPort that serves routers.
#include "server/client_port.h"
#include "server/endpoint/router_socket.h"
#include "server/shared_state_editor.h"

namespace keelkv::server {

Status ClientPort::upgrade_connection(ClientConnection& connection) {
  if (!is_endpoint()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "A router needs a cluster endpoint or a standalone endpoint; `keelkv cluster "
                      "status` lists them");
  }
  const auto key = get_topology().settings.find(kTicketKeyName);
  if (key == get_topology().settings.end())
    return make_error(ErrorCode::kUnavailable, "This node has not read the cluster map yet");
  if (get_node().client_count > get_node().configuration.server.max_clients)
    return make_error(ErrorCode::kUnavailable, "max number of clients reached");
  const auto add_router = [this, id = connection.get_id(),
                           key = key->second](io::ReleasedStream stream) {
    destroy_connection(id);
    auto router = std::make_unique<RouterSocket>(*this, std::move(stream), key);
    routers_.emplace(router.get(), std::move(router));
  };
  if (connection.get_transport().try_release_stream(add_router)) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "KEELKV ROUTE must be the first request of a router's own connection");
}

ClientConnection* ClientPort::add_routed_connection(
    ClientConnection::TransportFactory make_transport) {
  NodeContext& node = get_node();
  if (++node.client_count > node.configuration.server.max_clients) {
    --node.client_count;
    ++get_statistics().rejected_connection_count;
    return nullptr;
  }
  auto connection =
      std::make_unique<ClientConnection>(*this, allocate_session_id(), make_transport);
  connection->use_endpoint_channel(worker_.get_endpoint_streams());
  register_endpoint_connection(connection->get_id());
  ++get_statistics().accepted_connection_count;
  return &register_connection(std::move(connection));
}

void ClientPort::remove_router(const RouterSocket& router) { routers_.erase(&router); }

}  // namespace keelkv::server
