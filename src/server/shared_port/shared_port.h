#pragma once

#include <map>
#include <memory>
#include <vector>

#include "io/listener.h"
#include "server/client_port.h"

namespace keelkv::server {

class SharedConnection;

// One cluster node ID and port for all primaries of a worker. A client that reads the topology here
// is given the shared ports as primaries, and the copies' own ports as replicas.
class SharedPort {
 public:
  explicit SharedPort(Worker& worker);
  ~SharedPort();

  // Returns 0 unless server.shared_port_offset is set.
  static std::uint16_t get_port_number(const Worker& worker);

  // Follows a change of the worker's topology or ports.
  void apply_state();

  Worker& get_worker() const { return worker_; }
  // Returns a port that serves or redirects `slot`.
  ClientPort& get_port(Slot slot) const { return *ports_by_slot_[slot]; }
  std::vector<ClientPort*> list_primaries() const;
  // Each primary in it has the endpoint of its shared port.
  const control::Topology& get_shared_topology() const { return shared_topology_; }
  void destroy_connection(SharedConnection& connection) { connections_.erase(&connection); }

 private:
  void accept_connection(io::FileDescriptor socket);

  Worker& worker_;
  std::vector<ClientPort*> ports_by_slot_;
  control::Topology shared_topology_;
  std::unique_ptr<io::Listener> listener_;
  std::map<SharedConnection*, std::shared_ptr<SharedConnection>> connections_;
};

}  // namespace keelkv::server
