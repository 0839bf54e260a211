// Selects the nodes at which the large writes of a ClientPort reserve space.
#include "io/reservation_client.h"
#include "log/snapshot/bulk_messages.h"
#include "server/client_port.h"

namespace keelkv::server {
namespace {

auto make_decision_handler(const ShardCopy& copy) {
  return [wake = copy.make_background_waker()](std::uint64_t /*granted_bytes*/) { wake(); };
}

}  // namespace

std::unique_ptr<RemoteReservation> ClientPort::open_memory_reservation(bool is_removal) {
  const control::Topology& topology = get_topology();
  const control::ShardRoute* const route = topology.find_shard(find_shard()->get_id());
  if (route == nullptr) return nullptr;
  io::ReservationClient::Options options{.is_removal = is_removal,
                                         .handle_decision = make_decision_handler(*copy_)};
  for (const log::NodeAddress& node : topology.data_nodes) {
    const control::CopyAddress* const copy = route->find_copy(node.name);
    if (copy != nullptr && copy->is_reachable) options.peers.push_back(log::get_peer_address(node));
  }
  options.sufficient_grant_count = options.peers.size();
  return get_node().reservations->open_reservation(std::move(options));
}

// A single member without space falls behind, and the shard continues on the other two.
std::unique_ptr<RemoteReservation> ClientPort::open_log_reservation() {
  io::ReservationClient::Options options{.sufficient_grant_count = log::kQuorumSize,
                                         .handle_decision = make_decision_handler(*copy_)};
  for (const log::MemberStatus& member : find_shard()->get_log_session().get_status().members) {
    if (member.health == log::MemberHealth::kVoting) {
      options.peers.push_back(log::get_peer_address(member.node));
    }
  }
  return get_node().reservations->open_reservation(std::move(options));
}

}  // namespace keelkv::server
