#include "server/shared_port/shared_port.h"

#include "base/checksum.h"
#include "base/logging.h"
#include "server/shared_port/shared_connection.h"

namespace keelkv::server {

SharedPort::SharedPort(Worker& worker) : worker_(worker) {
  auto listener = io::Listener::open(worker.get_loop(),
                                     {worker.get_node().self.bind_host, get_port_number(worker)},
                                     std::bind_front(&SharedPort::accept_connection, this));
  if (!listener) log_error("{}", listener.error().message);
  if (listener) listener_ = *std::move(listener);
}

SharedPort::~SharedPort() = default;

std::uint16_t SharedPort::get_port_number(const Worker& worker) {
  const NodeContext& node = worker.get_node();
  const std::size_t offset = node.configuration.server.shared_port_offset;
  return offset == 0 ? 0 : node.self.client_port + offset + worker.get_index();
}

void SharedPort::apply_state() {
  shared_topology_ = *worker_.get_state().topology;
  for (control::ShardRoute& route : shared_topology_.shards) {
    control::Endpoint& primary = route.copies[route.primary_index];
    if (primary.shared_port == 0) continue;
    primary.port = primary.shared_port;
    primary.cluster_node_id =
        fmt::format("{:040x}", compute_checksum(primary.node_name, primary.port));
  }
  if (worker_.get_ports().empty()) return;
  ports_by_slot_.assign(kSlotCount, worker_.get_ports().begin()->second.get());
  for (const control::ShardRoute& route : shared_topology_.shards) {
    ClientPort* const port = worker_.find_port(route.id);
    if (port == nullptr) continue;
    for (const SlotRange range : route.slots) {
      std::fill_n(ports_by_slot_.begin() + range.first, range.last - range.first + 1, port);
    }
  }
}

std::vector<ClientPort*> SharedPort::list_primaries() const {
  std::vector<ClientPort*> primaries;
  for (const auto& [port_index, port] : worker_.get_ports()) {
    if (port->get_role() == shard::Role::kPrimary) primaries.push_back(port.get());
  }
  return primaries;
}

void SharedPort::accept_connection(io::FileDescriptor socket) {
  if (ports_by_slot_.empty()) return;
  const auto connection = std::make_shared<SharedConnection>(*this, std::move(socket));
  connections_.emplace(connection.get(), connection);
}

}  // namespace keelkv::server
