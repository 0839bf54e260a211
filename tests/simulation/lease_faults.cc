#include "simulation/lease_faults.h"

#include "base/injection.h"

namespace keelkv::simulation {
namespace {

// After a reset, the revocation has reached the other sites within this time.
constexpr Duration kRevocationDuration = 3ms;
// This is longer than a reconnection and a round trip, and shorter than the first candidate's
// delay.
constexpr Duration kReconnectionDuration = 9ms;

}  // namespace

void LeaseFaults::inject_random_fault(ShardId shard_id) {
  SimulatedDataNode* primary = cluster_.find_leader(shard_id);
  const std::optional<log::Membership> membership = cluster_.find_membership(shard_id);
  if (primary == nullptr || !membership || scheduler_.get_time() < next_fault_time_) return;
  SimulatedLogNode* confirmer = nullptr;
  std::vector<SimulatedLogNode*> remote_members;
  for (const log::Member& member : *membership) {
    SimulatedLogNode& node = cluster_.find_log_node(member.node.name);
    if (member.node.site == primary->get_site()) {
      confirmer = &node;
    } else {
      remote_members.push_back(&node);
    }
  }
  if (scheduler_.draw_chance(0.5)) std::swap(remote_members[0], remote_members[1]);
  const Duration duration =
      scheduler_.draw_duration(get_lease_duration() / 2, 5 * get_lease_duration());
  const auto& data_nodes = cluster_.get_data_nodes();
  const MachineId any_machine_id =
      data_nodes[scheduler_.draw_index(data_nodes.size())]->get_machine_id();

  std::vector<std::function<void()>> faults{[&] { reset_confirmer_connection(*primary); },
                                            [&] { isolate_after_reconnection(*primary); }};
  if (cluster_.get_options().client.read_mode != ReadMode::kLease ||
      reach_injection_point("bug_use_lease_reads_with_faulty_clock")) {
    faults.insert(faults.end(),
                  {[&] { suspend_primary(*primary, duration); },
                   [&] { stop_clock(any_machine_id, *primary, duration); },
                   [&] { stop_clock(confirmer->get_machine_id(), *primary, duration); },
                   [&] { jump_clock(any_machine_id, duration); },
                   [&] { jump_clock(confirmer->get_machine_id(), duration); },
                   [&] { expire_lease_early(*primary, *remote_members[0], *remote_members[1]); }});
  }
  faults[scheduler_.draw_index(faults.size())]();
  next_fault_time_ = scheduler_.get_time() + duration + 3 * get_lease_duration();
}

void LeaseFaults::suspend_primary(SimulatedDataNode& primary, Duration duration) {
  scheduler_.trace("fault: {} is suspended", primary.get_name());
  primary.pause_for(duration);
  stop_clock(primary.get_machine_id(), primary, duration);
}

void LeaseFaults::stop_clock(MachineId machine_id, const SimulatedDataNode& primary,
                             Duration duration) {
  scheduler_.trace("fault: a clock stops for {:.1f} ms", to_milliseconds(duration));
  for (Clock* clock : cluster_.list_clocks(machine_id)) clock->stop_for(duration);
  isolate_site(primary.get_site(), duration + get_lease_duration());
}

void LeaseFaults::expire_lease_early(const SimulatedDataNode& primary, SimulatedLogNode& grantor,
                                     const SimulatedLogNode& other_member) {
  cut_paths(primary, other_member, 3 * get_lease_duration());
  scheduler_.schedule(get_lease_duration() * 3 / 2, [this, &primary, &grantor] {
    isolate_site(primary.get_site(), get_lease_duration() * 3 / 2);
    jump_clock(grantor.get_machine_id(), get_lease_duration());
    grantor.request_poll();
    // The second jump ends the timer that a candidate on the same machine has started meanwhile.
    scheduler_.schedule(
        5ms, [this, &grantor] { jump_clock(grantor.get_machine_id(), get_lease_duration()); });
  });
}

void LeaseFaults::reset_confirmer_connection(SimulatedDataNode& primary) {
  scheduler_.trace("fault: the local connections of {} are reset", primary.get_name());
  primary.reset_local_connections();
  for (const auto& node : cluster_.get_log_nodes()) {
    if (node->get_address().site != primary.get_site())
      cut_paths(primary, *node, get_lease_duration());
  }
  scheduler_.schedule(kRevocationDuration,
                      [this, &primary] { isolate_site(primary.get_site(), get_lease_duration()); });
}

void LeaseFaults::isolate_after_reconnection(SimulatedDataNode& primary) {
  scheduler_.trace("fault: the local connections of {} are reset", primary.get_name());
  primary.reset_local_connections();
  for (const auto& log_node : cluster_.get_log_nodes()) {
    const bool is_local = log_node->get_address().site == primary.get_site();
    const Duration delay = is_local ? kRevocationDuration : kReconnectionDuration;
    for (const auto& data_node : cluster_.get_data_nodes()) {
      if ((data_node->get_site() == primary.get_site()) == is_local) continue;
      scheduler_.schedule(delay, [this, &data_node, &log_node] {
        cut_paths(*data_node, *log_node, 2 * get_lease_duration());
      });
    }
  }
}

void LeaseFaults::jump_clock(MachineId machine_id, Duration duration) {
  scheduler_.trace("fault: a clock jumps by {:.1f} ms", to_milliseconds(duration));
  for (Clock* clock : cluster_.list_clocks(machine_id)) clock->jump_by(duration);
}

void LeaseFaults::isolate_site(const std::string& site, Duration duration) {
  scheduler_.trace("fault: site {} is isolated for {:.1f} ms", site, to_milliseconds(duration));
  cluster_.set_site_isolated(site, true);
  scheduler_.schedule(duration, [this, site] { cluster_.set_site_isolated(site, false); });
}

void LeaseFaults::cut_paths(const SimulatedDataNode& data_node, const SimulatedLogNode& log_node,
                            Duration duration) {
  const auto change_paths = [this, &data_node, &log_node](auto change_path) {
    (cluster_.get_network().*change_path)(data_node.get_name(), log_node.get_address().name);
    (cluster_.get_network().*change_path)(log_node.get_address().name, data_node.get_name());
  };
  scheduler_.trace("fault: {} and {} are disconnected for {:.1f} ms", data_node.get_name(),
                   log_node.get_address().name, to_milliseconds(duration));
  change_paths(&Network::cut_path);
  scheduler_.schedule(duration, [change_paths] { change_paths(&Network::restore_path); });
}

}  // namespace keelkv::simulation
