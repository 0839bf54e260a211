#include "server/balancing/port_balancer.h"

#include "base/injection.h"
#include "base/random.h"
#include "server/balancing/port_move.h"
#include "server/client_port.h"

namespace keelkv::server {
namespace {

constexpr Duration kSampleInterval = 1s;
constexpr Duration kPollInterval = 20ms;

bool should_move_at_random() { return reach_injection_point("move_ports_at_random"); }

PlannedMove select_random_move(const std::vector<PortLoad>& ports, std::size_t worker_count) {
  const PortLoad& port = ports[generate_random_integer() % ports.size()];
  return {port.port_index, port.worker_index, (port.worker_index + 1) % worker_count};
}

}  // namespace

PortBalancer::PortBalancer(io::EventLoop& loop, NodeContext& node)
    : node_(node), planner_(node.workers.size()), timer_(loop, [this] { advance(); }) {
  if (node.workers.size() > 1 && node.configuration.server.move_copies) {
    timer_.start_after(kSampleInterval);
  }
}

PortBalancer::~PortBalancer() {
  if (pending_work_.valid()) pending_work_.wait();
}

void PortBalancer::advance() {
  timer_.start_after(kPollInterval);
  if (pending_work_.valid() && pending_work_.wait_for(0s) != std::future_status::ready) return;
  if (!samples_.empty()) {
    const std::vector<PortLoad> loads = compute_loads();
    const std::optional<PlannedMove> move = should_move_at_random()
                                                ? select_random_move(loads, node_.workers.size())
                                                : planner_.plan_move(loads);
    if (move) start_move(*move);
  } else if (MonotonicClock::now() >= sample_time_ + kSampleInterval || should_move_at_random()) {
    request_samples();
  } else {
    timer_.start_at(sample_time_ + kSampleInterval);
  }
}

void PortBalancer::request_samples() {
  const MonotonicTime now = MonotonicClock::now();
  sample_interval_ = now - std::exchange(sample_time_, now);
  const auto finished = std::make_shared<std::promise<void>>();
  pending_work_ = finished->get_future();
  const auto sample_ports = [this](Worker& worker) {
    const std::lock_guard lock(samples_mutex_);
    for (const auto& [port_index, port] : worker.get_ports()) {
      samples_[port_index] = {worker.get_index(), port->get_busy_duration(), is_movable(*port)};
    }
  };
  run_on_workers(node_, sample_ports, [finished] { finished->set_value(); });
}

std::vector<PortLoad> PortBalancer::compute_loads() {
  std::vector<PortLoad> loads;
  for (const auto& [port_index, sample] : samples_) {
    const Duration duration = sample.busy_duration - previous_samples_[port_index].busy_duration;
    loads.push_back({port_index, sample.worker_index,
                     to_seconds(duration) / to_seconds(sample_interval_), sample.is_movable});
  }
  previous_samples_ = std::exchange(samples_, {});
  return loads;
}

void PortBalancer::start_move(const PlannedMove& move) {
  pending_work_ = move_port(*node_.workers[move.source_index], move.port_index,
                            *node_.workers[move.target_index]);
}

}  // namespace keelkv::server
