#include "simulation/simulated_reservations.h"

#include "base/injection.h"

namespace keelkv::simulation {
namespace {

constexpr std::int64_t kAmpleBytes = kGiB;

}  // namespace

bool SimulatedLedgers::are_all_empty() {
  return std::ranges::all_of(services_, [this](const auto& entry) {
    const ReservationDecision decision = decide_request(entry.first, {.total_bytes = kAmpleBytes});
    decide_request(entry.first, {.action = ReservationRequest::Action::kAbort});
    return decision == ReservationDecision::kGranted;
  });
}

// Messages keep their order, as on a TCP connection that is sometimes reset.
void SimulatedLedgers::transmit(const std::string& source, const std::string& destination,
                                Action action) {
  Scheduler& scheduler = cluster_.get_scheduler();
  const Network& network = cluster_.get_network();
  if (network.is_cut(source, destination) ||
      scheduler.draw_chance(network.conditions.loss_probability)) {
    return;
  }
  Duration& arrival_time = last_arrival_times_[{source, destination}];
  arrival_time =
      std::max(arrival_time, scheduler.get_time() + network.conditions.site_delay +
                                 scheduler.draw_duration({}, network.conditions.max_jitter));
  scheduler.schedule(arrival_time - scheduler.get_time(), std::move(action));
}

void SimulatedLedgers::answer_request(const std::string& node, const ReservationRequest& request,
                                      const std::function<void(ReservationDecision)>& reply) {
  const auto answer = [=, this] { reply(decide_request(node, request)); };
  if (const SimulatedDataNode* data_node = find_data_node(node)) {
    if (data_node->is_running()) data_node->get_worker().run(answer);
  } else if (cluster_.find_log_node(node).is_running()) {
    answer();
  }
}

// A result of the simulated workloads has up to a few KiB.
ReservationDecision SimulatedLedgers::decide_request(const std::string& node,
                                                     const ReservationRequest& request) {
  Scheduler& scheduler = cluster_.get_scheduler();
  SimulatedDataNode* const data_node = find_data_node(node);
  const std::uint64_t start_count = data_node ? 0 : cluster_.find_log_node(node).get_start_count();
  Service& service = services_[node];
  if (service.start_count != start_count) service = {.start_count = start_count};
  if (!has_shortages_ || scheduler.get_time() >= service.capacity_end_time) {
    service.capacity_end_time =
        scheduler.get_time() + scheduler.draw_log_uniform_duration(10ms, 2s);
    service.capacity = {.free_bytes = kAmpleBytes};
    if (has_shortages_ && scheduler.draw_chance(0.15)) {
      service.capacity = {.free_bytes = static_cast<std::int64_t>(scheduler.draw_index(4 * kKiB)),
                          .removal_margin_bytes = 256,
                          .lent_bytes = scheduler.draw_index(kKiB)};
    }
  }
  const Clock& clock =
      data_node ? data_node->get_clock() : cluster_.find_log_node(node).get_clock();
  const ReservationDecision decision =
      service.ledger.handle_request(request, service.capacity, clock.get_time());
  constexpr std::array kPoints{"simulation_reservation_granted", "simulation_reservation_refused",
                               "simulation_reservation_contended"};
  reach_injection_point(kPoints.at(std::to_underlying(decision)));
  return decision;
}

SimulatedDataNode* SimulatedLedgers::find_data_node(const std::string& name) {
  const auto node =
      std::ranges::find(cluster_.get_data_nodes(), name, &SimulatedDataNode::get_name);
  return node == cluster_.get_data_nodes().end() ? nullptr : node->get();
}

SimulatedRequester::SimulatedRequester(SimulatedLedgers& ledgers, SimulatedDataNode& node)
    : ledgers_(ledgers), node_(node) {
  ledgers.services_.erase(node.get_name());
  node.get_worker().schedule_periodically(kTickInterval, [this] { renew_reservations(); });
}

std::unique_ptr<RemoteReservation> SimulatedRequester::open_memory_reservation(
    bool is_removal, const std::function<void()>& wake) {
  Options options{.is_removal = is_removal};
  for (const auto& peer : ledgers_.cluster_.get_data_nodes()) {
    options.peers.push_back({.node = peer->get_name()});
  }
  options.sufficient_grant_count = options.peers.size();
  const auto id = std::make_shared<std::uint64_t>();
  options.handle_decision = [this, id, wake](std::uint64_t granted_bytes) {
    check_memory_grant(*id, granted_bytes);
    wake();
  };
  std::unique_ptr<RemoteReservation> reservation = open_reservation(std::move(options));
  *id = last_id_;
  return reservation;
}

std::unique_ptr<RemoteReservation> SimulatedRequester::open_log_reservation(
    const log::SessionStatus& status, const std::function<void()>& wake) {
  Options options{.sufficient_grant_count = log::kQuorumSize,
                  .handle_decision = [wake](std::uint64_t /*granted_bytes*/) { wake(); }};
  for (const log::MemberStatus& member : status.members) {
    if (member.health == log::MemberHealth::kVoting) {
      options.peers.push_back({.node = member.node.name});
    }
  }
  return open_reservation(std::move(options));
}

void SimulatedRequester::check_memory_grant(std::uint64_t id, std::uint64_t granted_bytes) {
  for (const auto& [peer, reply] : replies_[id]) {
    if (reply.total_bytes == granted_bytes && reply.decision != ReservationDecision::kGranted) {
      ledgers_.cluster_.get_scheduler().report_violation(
          "{} may use {} bytes that {} has not granted", node_.get_name(), granted_bytes, peer);
    }
  }
}

ReservationRequest SimulatedRequester::make_request() {
  last_id_ = ledgers_.cluster_.get_scheduler().draw_integer();
  return {.id = last_id_, .start_time = node_.get_clock().get_unix_time()};
}

SimulatedRequester::TaskPoster SimulatedRequester::make_poster() {
  return [this, lifetime = std::weak_ptr(lifetime_)](io::Task task) {
    if (!lifetime.expired()) node_.get_worker().schedule(10us, std::move(task));
  };
}

void SimulatedRequester::send_request(const io::PeerAddress& address,
                                      const ReservationRequest& request) {
  const auto reply = [=, this, &ledgers = ledgers_, name = node_.get_name(),
                      post = make_poster()](ReservationDecision decision) {
    const auto receive = [=, this] {
      replies_[request.id][address.node] = {request.id, request.total_bytes, decision};
      handle_reply(address, replies_[request.id][address.node]);
    };
    ledgers.transmit(address.node, name, [=] { post(receive); });
  };
  ledgers_.transmit(node_.get_name(), address.node, [=, &ledgers = ledgers_] {
    ledgers.answer_request(address.node, request, reply);
  });
}

}  // namespace keelkv::simulation
