#include "simulation/clock_faults.h"

namespace keelkv::simulation {
namespace {

// Other faults can prevent the failover that would follow a longer suspension.
constexpr Duration kMaxSuspension = 400ms;

}  // namespace

ClockFaults::ClockFaults(Cluster& cluster)
    : cluster_(cluster), scheduler_(cluster.get_scheduler()) {
  const auto draw_machine = [this](const auto& nodes) {
    return nodes[scheduler_.draw_index(nodes.size())]->get_machine_id();
  };
  machine_id_ = scheduler_.draw_chance(0.75) ? draw_machine(cluster.get_data_nodes())
                                             : draw_machine(cluster.get_log_nodes());
  // A jump at the very start would time out the creation of the logs, which nothing repeats here.
  scheduler_.schedule(scheduler_.draw_duration(200ms, 1s), [this] { inject_fault(); });
}

UnixMilliseconds ClockFaults::draw_offset() {
  return (scheduler_.draw_chance(0.5) ? 1 : -1) *
         (scheduler_.draw_log_uniform_duration(4ms, 1h) / 1ms);
}

void ClockFaults::inject_fault() {
  if (!is_active_) return;
  const Duration duration = scheduler_.draw_log_uniform_duration(10ms, kMaxSuspension);
  const UnixMilliseconds offset_ms = draw_offset();
  std::vector<std::function<void(Clock&)>> faults{
      [&](Clock& clock) { clock.shift_unix_time(offset_ms); },
      [&](Clock& clock) { clock.stop_unix_time_for(2 * duration); },
      [&](Clock& clock) { clock.reset_unix_time(); },
      [&](Clock& clock) { clock.reset_unix_time(); }};
  // Lease reads trust the elapsed-time clock.
  if (cluster_.get_options().client.read_mode != ReadMode::kLease) {
    faults.emplace_back([&](Clock& clock) { clock.jump_by(std::abs(offset_ms) * 1ms); });
    faults.emplace_back([&](Clock& clock) {
      clock.jump_by(duration);
      clock.shift_unix_time(duration / 1ms);
    });
    faults.emplace_back([&](Clock& clock) {
      clock.stop_for(duration);
      clock.stop_unix_time_for(duration);
      for (const auto& node : cluster_.get_data_nodes()) {
        if (&node->get_clock() == &clock) node->pause_for(duration);
      }
    });
  }
  const std::size_t index = scheduler_.draw_index(faults.size());
  scheduler_.trace("fault: clock fault {} with offset {} ms and duration {:.1f} ms", index,
                   offset_ms, to_milliseconds(duration));
  for (Clock* clock : cluster_.list_clocks(machine_id_)) faults[index](*clock);
  scheduler_.schedule(2 * duration + scheduler_.draw_duration({}, 300ms),
                      [this] { inject_fault(); });
}

}  // namespace keelkv::simulation
