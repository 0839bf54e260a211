// Runs the production ledgers and requesters of reservations on the simulated nodes.
#pragma once

#include <map>
#include <string>

#include "io/reservation_requester.h"
#include "simulation/cluster.h"

namespace keelkv::simulation {

class SimulatedRequester;

// The ledgers of all nodes. It lives for a whole run.
class SimulatedLedgers {
 public:
  explicit SimulatedLedgers(Cluster& cluster) : cluster_(cluster) {}

  // From now on, every node has room for any write.
  void end_shortages() { has_shortages_ = false; }
  // Returns whether no node holds space for any write.
  bool are_all_empty();

 private:
  friend class SimulatedRequester;

  struct Service {
    ReservationLedger ledger;
    ReservationLedger::Capacity capacity;
    Duration capacity_end_time{};
    std::uint64_t start_count = 0;  // This is used only for a log node.
  };

  // Runs `action` after the delay of the network, unless the message is lost.
  void transmit(const std::string& source, const std::string& destination, Action action);
  // Calls `reply` if `node` is running, and after the end of any pause of a data node.
  void answer_request(const std::string& node, const ReservationRequest& request,
                      const std::function<void(ReservationDecision)>& reply);
  ReservationDecision decide_request(const std::string& node, const ReservationRequest& request);
  SimulatedDataNode* find_data_node(const std::string& name);

  Cluster& cluster_;
  std::map<std::string, Service> services_;
  std::map<std::pair<std::string, std::string>, Duration> last_arrival_times_;
  bool has_shortages_ = true;
};

// Represents the requester of one data node's process. It checks each grant of memory against the
// replies.
class SimulatedRequester final : private io::ReservationRequester {
 public:
  SimulatedRequester(SimulatedLedgers& ledgers, SimulatedDataNode& node);

  // Each decision calls `wake`.
  std::unique_ptr<RemoteReservation> open_memory_reservation(bool is_removal,
                                                             const std::function<void()>& wake);
  std::unique_ptr<RemoteReservation> open_log_reservation(const log::SessionStatus& status,
                                                          const std::function<void()>& wake);

 private:
  // io::ReservationRequester
  ReservationRequest make_request() override;
  TaskPoster make_poster() override;
  void send_request(const io::PeerAddress& address, const ReservationRequest& request) override;
  void start_ticks() override {}
  MonotonicTime read_clock() const override { return node_.get_clock().get_time(); }

  void check_memory_grant(std::uint64_t id, std::uint64_t granted_bytes);

  SimulatedLedgers& ledgers_;
  SimulatedDataNode& node_;
  const std::shared_ptr<void> lifetime_ = std::make_shared<int>();
  std::uint64_t last_id_ = 0;
  // These are the latest replies, by the ID of the reservation and by peer.
  std::map<std::uint64_t, std::map<std::string, io::ReservationReply>> replies_;
};

}  // namespace keelkv::simulation
