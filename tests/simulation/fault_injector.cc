#include "simulation/fault_injector.h"

#include <algorithm>

namespace keelkv::simulation {
namespace {

constexpr Duration kRedundancyCheckInterval = 20ms;
constexpr Duration kAdoptionStallDuration = 150ms;
constexpr std::array<std::string_view, 5> kTargetedPoints{
    "log_election_started", "log_election_won", "log_epoch_raised", "log_reset_to_snapshot",
    "log_truncated_at_epoch_mismatch"};

}  // namespace

FaultInjector::FaultInjector(Cluster& cluster)
    : cluster_(cluster),
      scheduler_(cluster.get_scheduler()),
      mean_interval_(scheduler_.draw_log_uniform_duration(30ms, 600ms)),
      max_fault_duration_(scheduler_.draw_log_uniform_duration(400ms, 6s)),
      targeting_probability_(scheduler_.draw_chance(0.5) ? 0.5 : 0),
      disk_images_(cluster.get_log_nodes().size()) {
  using Self = FaultInjector;
  const double probability = scheduler_.draw_chance(0.5) ? 0.25 : 0.7;
  for (const Fault fault : {&Self::kill_log_node,      &Self::kill_data_node,
                            &Self::reboot_log_node,    &Self::reboot_everything,
                            &Self::tear_disk_write,    &Self::pause_log_node,
                            &Self::pause_data_node,    &Self::stall_worker,
                            &Self::stall_disk,         &Self::fill_disk,
                            &Self::isolate_site,       &Self::isolate_data_node,
                            &Self::cut_one_path,       &Self::interrupt_adoption,
                            &Self::reset_connection,   &Self::inject_message_faults,
                            &Self::shift_wall_clock,   &Self::lose_disk,
                            &Self::move_member,        &Self::discard_former_member,
                            &Self::hand_over,          &Self::alternate_unreachable_sites,
                            &Self::inject_lease_fault, &Self::impair_node}) {
    if (scheduler_.draw_chance(probability)) faults_.push_back(fault);
  }
  faults_.push_back(&Self::copy_disk);
  if (cluster.get_application().controls_clocks()) {
    std::erase(faults_, &Self::shift_wall_clock);
    std::erase(faults_, &Self::inject_lease_fault);
  }
}

void FaultInjector::handle_injection_point(std::string_view name) {
  if (name == "log_uncommitted_entry_adopted" && adoption_observer_) {
    std::exchange(adoption_observer_, nullptr)();
  }
  if (std::ranges::count(kTargetedPoints, name) == 0) return;
  if (!scheduler_.draw_chance(targeting_probability_)) return;
  scheduler_.schedule(scheduler_.draw_log_uniform_duration(100us, 8ms), [this] { inject_fault(); });
}

void FaultInjector::start() {
  is_active_ = true;
  schedule_next_fault();
  check_redundancy();
}

void FaultInjector::exceed_fault_model() {
  const std::optional<log::Membership> membership = cluster_.find_membership(0);
  if (is_redundancy_spent_ || !membership) return;
  is_redundancy_spent_ = true;
  cluster_.get_application().allow_data_loss();
  const std::size_t spared_index = scheduler_.draw_index(log::kMemberCount);
  for (std::size_t index = 0; index < log::kMemberCount; ++index) {
    if (index == spared_index) continue;
    SimulatedLogNode& node = cluster_.find_log_node((*membership)[index].node.name);
    scheduler_.trace("fault: the disk of {} is wiped", node.get_address().name);
    node.wipe_disk();
    restart_later(node);
  }
  std::erase(faults_, &FaultInjector::lose_disk);
  force_recovery(draw_data_node());
}

bool FaultInjector::reserve_redundancy() {
  std::erase(faults_, &FaultInjector::lose_disk);
  std::erase(faults_, &FaultInjector::move_member);
  return !is_redundancy_spent_;
}

void FaultInjector::force_recovery(SimulatedDataNode& node) {
  scheduler_.schedule(1s, [this, &node] {
    force_recovery(node);
    if (!node.is_running() || node.get_worker().is_paused()) return;
    for (ShardId shard_id = 0; shard_id < cluster_.get_options().shard_count; ++shard_id) {
      if (cluster_.find_leader(shard_id) != nullptr) continue;
      scheduler_.trace("operator: {} forces shard {}", node.get_name(), shard_id);
      node.get_application().get_session(shard_id).force_recover({});
    }
  });
}

void FaultInjector::stop() {
  is_active_ = false;
  for (std::function<void()>& repair : repairs_) {
    if (repair) std::exchange(repair, nullptr)();
  }
  for (const auto& node : cluster_.get_data_nodes()) node->start(cluster_.get_application());
}

void FaultInjector::schedule_next_fault() {
  // Bursts hit the few milliseconds of an election or a recovery.
  const Duration delay = scheduler_.draw_chance(0.3)
                             ? scheduler_.draw_log_uniform_duration(100us, 20ms)
                             : scheduler_.draw_duration({}, 2 * mean_interval_);
  scheduler_.schedule(delay, [this] {
    inject_fault();
    if (is_active_) schedule_next_fault();
  });
}

void FaultInjector::inject_fault() {
  if (is_active_) (this->*faults_[scheduler_.draw_index(faults_.size())])();
}

// Also plays the controller, which repeats a member move until it is done, and the init system,
// which restarts a node whose disk failed.
void FaultInjector::check_redundancy() {
  scheduler_.schedule(kRedundancyCheckInterval, [this] { check_redundancy(); });
  if (!is_active_) {
    for (const auto& node : cluster_.get_log_nodes()) node->start();
  }
  if (!is_redundancy_spent_) return;
  if (move_) {
    const auto [shard_id, destination] = *move_;
    const std::optional<log::Membership> membership = cluster_.find_membership(shard_id);
    if (!membership || !log::find_member_index(*membership, destination.name) ||
        !cluster_.are_all_members_voting()) {
      SimulatedDataNode* leader = cluster_.find_leader(shard_id);
      if (leader != nullptr && !leader->get_worker().is_paused()) {
        leader->get_application().get_session(shard_id).replace_member(destination);
      }
      return;
    }
    move_.reset();
  }
  is_redundancy_spent_ = !cluster_.are_all_members_voting();
}

void FaultInjector::schedule_repair(std::function<void()> repair) {
  repairs_.push_back(std::move(repair));
  scheduler_.schedule(draw_fault_duration(), [this, index = repairs_.size() - 1] {
    if (repairs_[index]) std::exchange(repairs_[index], nullptr)();
  });
}

Duration FaultInjector::draw_fault_duration() {
  return scheduler_.draw_chance(0.5)
             ? scheduler_.draw_log_uniform_duration(1ms, max_fault_duration_)
             : scheduler_.draw_duration(1ms, max_fault_duration_);
}

SimulatedLogNode& FaultInjector::draw_log_node() {
  return cluster_.get_log_node(scheduler_.draw_index(cluster_.get_log_nodes().size()));
}

SimulatedDataNode& FaultInjector::draw_data_node() {
  SimulatedDataNode* leader = cluster_.find_leader(draw_shard());
  if (leader != nullptr && scheduler_.draw_chance(0.5)) return *leader;
  return cluster_.get_data_node(scheduler_.draw_index(cluster_.get_data_nodes().size()));
}

ShardId FaultInjector::draw_shard() {
  return scheduler_.draw_index(cluster_.get_options().shard_count);
}

const std::string& FaultInjector::draw_node_name() {
  return scheduler_.draw_chance(0.5) ? draw_log_node().get_address().name
                                     : draw_data_node().get_name();
}

void FaultInjector::restart_later(SimulatedLogNode& node) {
  schedule_repair([&node] { node.start(); });
}

void FaultInjector::restart_later(SimulatedDataNode& node) {
  schedule_repair([this, &node] { node.start(cluster_.get_application()); });
}

void FaultInjector::kill_log_node() {
  SimulatedLogNode& node = draw_log_node();
  node.kill();
  restart_later(node);
}

void FaultInjector::kill_data_node() {
  SimulatedDataNode& node = draw_data_node();
  scheduler_.draw_chance(0.5) ? node.kill() : node.lose_power();
  restart_later(node);
}

void FaultInjector::reboot_log_node() {
  SimulatedLogNode& node = draw_log_node();
  scheduler_.trace("fault: {} loses power", node.get_address().name);
  node.lose_power();
  restart_later(node);
}

void FaultInjector::reboot_everything() {
  if (scheduler_.draw_chance(0.7)) return;
  scheduler_.trace("fault: every node loses power");
  for (const auto& node : cluster_.get_log_nodes()) {
    node->lose_power();
    restart_later(*node);
  }
  for (const auto& node : cluster_.get_data_nodes()) {
    if (scheduler_.draw_chance(0.2)) continue;
    node->lose_power();
    restart_later(*node);
  }
}

void FaultInjector::tear_disk_write() {
  SimulatedLogNode& node = draw_log_node();
  scheduler_.trace("fault: the disk of {} will fail", node.get_address().name);
  node.fail_during_disk_write(scheduler_.draw_chance(0.5));
  restart_later(node);
}

void FaultInjector::pause_log_node() {
  SimulatedLogNode& node = draw_log_node();
  const Duration duration = draw_fault_duration();
  scheduler_.trace("fault: {} pauses for {:.1f} ms", node.get_address().name,
                   to_milliseconds(duration));
  node.pause_for(duration);
}

void FaultInjector::pause_data_node() {
  SimulatedDataNode& node = draw_data_node();
  const Duration duration = draw_fault_duration();
  scheduler_.trace("fault: {} pauses for {:.1f} ms", node.get_name(), to_milliseconds(duration));
  node.pause_for(duration);
}

void FaultInjector::stall_worker() {
  SimulatedDataNode& node = draw_data_node();
  const Duration duration = draw_fault_duration();
  scheduler_.trace("fault: the worker of {} stalls for {:.1f} ms", node.get_name(),
                   to_milliseconds(duration));
  node.stall_worker_for(duration);
}

void FaultInjector::stall_disk() {
  SimulatedLogNode& node = draw_log_node();
  const Duration duration = draw_fault_duration();
  scheduler_.trace("fault: the disk of {} stalls for {:.1f} ms", node.get_address().name,
                   to_milliseconds(duration));
  node.stall_disk_for(duration);
}

void FaultInjector::fill_disk() {
  SimulatedLogNode& node = draw_log_node();
  scheduler_.trace("fault: the disk of {} fills", node.get_address().name);
  node.limit_disk(scheduler_.draw_index(512 * kKiB));
  schedule_repair([&node] {
    node.limit_disk(std::nullopt);
    node.start();
  });
}

void FaultInjector::isolate_site() {
  const std::string site = draw_data_node().get_site();
  scheduler_.trace("fault: site {} is isolated", site);
  cluster_.set_site_isolated(site, true);
  schedule_repair([this, site] {
    scheduler_.trace("repair: site {} is connected", site);
    cluster_.set_site_isolated(site, false);
  });
}

// Cuts off a data node in one direction or both.
void FaultInjector::isolate_data_node() {
  const std::string& name = draw_data_node().get_name();
  const std::size_t directions = 1 + scheduler_.draw_index(3);
  scheduler_.trace("fault: {} is isolated in directions {:02b}", name, directions);
  const auto change_paths = [this, &name, directions](auto change_path) {
    for (const auto& node : cluster_.get_log_nodes()) {
      const std::string& peer_name = node->get_address().name;
      if ((directions & 1) != 0) (cluster_.get_network().*change_path)(name, peer_name);
      if ((directions & 2) != 0) (cluster_.get_network().*change_path)(peer_name, name);
    }
  };
  change_paths(&Network::cut_path);
  schedule_repair([change_paths] { change_paths(&Network::restore_path); });
}

void FaultInjector::cut_one_path() {
  std::string source = draw_node_name();
  std::string destination = draw_log_node().get_address().name;
  if (scheduler_.draw_chance(0.5)) std::swap(source, destination);
  scheduler_.trace("fault: {} cannot send to {}", source, destination);
  cluster_.get_network().cut_path(source, destination);
  schedule_repair(
      [this, source, destination] { cluster_.get_network().restore_path(source, destination); });
}

// Leaves a leader's last entries on one member only, and has its successor adopt them. Independent
// faults almost never line up like this.
void FaultInjector::interrupt_adoption() {
  const ShardId shard_id = draw_shard();
  SimulatedDataNode* leader = cluster_.find_leader(shard_id);
  const std::optional<log::Membership> membership = cluster_.find_membership(shard_id);
  if (leader == nullptr || !membership) return;
  const std::size_t source_index = scheduler_.draw_index(log::kMemberCount);
  const auto get_member = [&](std::size_t offset) {
    return &cluster_.find_log_node(
        (*membership)[(source_index + offset) % log::kMemberCount].node.name);
  };
  SimulatedLogNode* source_member = get_member(0);
  SimulatedLogNode* promiser = get_member(1);
  SimulatedLogNode* third_member = get_member(2);
  scheduler_.trace("fault: only {} stores the entries of {}", source_member->get_address().name,
                   leader->get_name());
  promiser->kill();
  third_member->kill();
  scheduler_.schedule(scheduler_.draw_duration(20ms, 90ms), [=, this] {
    if (is_active_) {
      leader->kill();
      restart_later(*leader);
      adoption_observer_ = [=, this] {
        discard_adopted_entries(*source_member, *promiser);
        scheduler_.schedule(kAdoptionStallDuration, [third_member] { third_member->start(); });
      };
    }
    promiser->start();
    scheduler_.schedule(1s, [third_member] { third_member->start(); });
  });
}

// The winner gets its lease but no second copy. Then the next election runs without the source
// member.
void FaultInjector::discard_adopted_entries(SimulatedLogNode& source_member,
                                            SimulatedLogNode& promiser) {
  promiser.stall_disk_for(kAdoptionStallDuration + 1ms);
  scheduler_.schedule(kAdoptionStallDuration, [this, &source_member, &promiser] {
    if (!is_active_) return;
    scheduler_.trace("fault: {} loses the adopted entries", promiser.get_address().name);
    source_member.kill();
    scheduler_.schedule(2s, [&source_member] { source_member.start(); });
    promiser.kill();
    promiser.start();
    for (const auto& node : cluster_.get_data_nodes()) {
      node->kill();
      node->start(cluster_.get_application());
    }
  });
}

void FaultInjector::reset_connection() {
  scheduler_.trace("fault: a connection is reset");
  scheduler_.draw_chance(0.5) ? draw_log_node().reset_random_connection()
                              : draw_data_node().reset_random_connection();
}

void FaultInjector::impair_node() {
  const std::string name = draw_node_name();
  const Network::NodeImpairment impairment{scheduler_.draw_log_uniform_duration(1ms, 60ms),
                                           scheduler_.draw_chance(0.5) ? 0.05 : 0};
  scheduler_.trace("fault: {} has {:.1f} ms of delay and loses {} of its packets", name,
                   to_milliseconds(impairment.delay), impairment.packet_loss_probability);
  cluster_.get_network().node_impairments[name] = impairment;
  schedule_repair([this, name] { cluster_.get_network().node_impairments.erase(name); });
}

void FaultInjector::inject_message_faults() {
  const auto draw_probability = [this] {
    return std::array{0.0, 0.01, 0.1, 0.3}[scheduler_.draw_index(4)];
  };
  NetworkConditions& conditions = cluster_.get_network().conditions;
  conditions.loss_probability = draw_probability();
  conditions.duplication_probability = draw_probability();
  conditions.reordering_probability = draw_probability();
  conditions.congestion_probability = draw_probability();
  scheduler_.trace("fault: messages are lost {}, duplicated {}, reordered {}",
                   conditions.loss_probability, conditions.duplication_probability,
                   conditions.reordering_probability);
  schedule_repair([&conditions] {
    conditions = {conditions.site_delay, conditions.local_delay, conditions.max_jitter};
  });
}

void FaultInjector::shift_wall_clock() {
  const auto offset_ms = static_cast<UnixMilliseconds>(scheduler_.draw_index(4000)) - 2000;
  if (scheduler_.draw_chance(0.5)) return draw_data_node().get_clock().shift_unix_time(offset_ms);
  // What has expired must stay gone even if the time of the shard moves backwards.
  cluster_.shift_all_wall_clocks(offset_ms);
}

void FaultInjector::inject_lease_fault() { lease_faults_.inject_random_fault(draw_shard()); }

void FaultInjector::copy_disk() {
  const std::size_t index = scheduler_.draw_index(disk_images_.size());
  if (disk_images_[index] && scheduler_.draw_chance(0.7)) return;
  disk_images_[index] = cluster_.get_log_node(index).copy_disk();
}

void FaultInjector::lose_disk() { lose_disk_of(scheduler_.draw_index(disk_images_.size())); }

// Two sites are unreachable in turn, and then a log node of the third reboots or loses its disk.
void FaultInjector::alternate_unreachable_sites() {
  const std::size_t index = scheduler_.draw_index(log::kMemberCount);
  const std::size_t step_count = 1 + scheduler_.draw_index(3);
  Duration delay{};
  for (std::size_t step = 0; step < step_count; ++step) {
    const std::string& site =
        cluster_.get_log_node((index + 1 + step % 2) % log::kMemberCount).get_address().site;
    const Duration duration = scheduler_.draw_duration(500ms, 2500ms);
    scheduler_.schedule(delay, [this, &site, duration] {
      if (!is_active_) return;
      scheduler_.trace("fault: site {} is unreachable for {:.1f} ms", site,
                       to_milliseconds(duration));
      cluster_.set_site_isolated(site, true);
      scheduler_.schedule(duration, [this, &site] { cluster_.set_site_isolated(site, false); });
    });
    delay += duration;
  }
  scheduler_.schedule(delay - scheduler_.draw_duration({}, 500ms), [this, index] {
    if (!is_active_) return;
    if (std::ranges::count(faults_, &FaultInjector::lose_disk) > 0) lose_disk_of(index);
    cluster_.get_log_node(index).lose_power();
    restart_later(cluster_.get_log_node(index));
  });
}

// With a reboot, a rolled-back disk looks intact.
void FaultInjector::lose_disk_of(std::size_t index) {
  if (is_redundancy_spent_) return;
  is_redundancy_spent_ = true;
  SimulatedLogNode& node = cluster_.get_log_node(index);
  const bool is_rollback = disk_images_[index] && scheduler_.draw_chance(0.6);
  const bool is_reboot = scheduler_.draw_chance(0.6);
  scheduler_.trace("fault: the disk of {} is {}, with reboot {}", node.get_address().name,
                   is_rollback ? "rolled back" : "wiped", is_reboot);
  is_rollback ? node.restore_disk(*disk_images_[index]) : node.wipe_disk();
  if (is_reboot) node.lose_power();
  restart_later(node);
}

void FaultInjector::move_member() {
  const ShardId shard_id = draw_shard();
  const log::NodeAddress& destination = draw_log_node().get_address();
  const std::optional<log::Membership> membership = cluster_.find_membership(shard_id);
  if (is_redundancy_spent_ || !membership ||
      log::find_member_index(*membership, destination.name)) {
    return;
  }
  scheduler_.trace("operator: a member of shard {} moves to {}", shard_id, destination.name);
  is_redundancy_spent_ = true;
  move_ = {shard_id, destination};
}

// The leader has to ignore this for a current member.
void FaultInjector::discard_former_member() {
  const ShardId shard_id = draw_shard();
  SimulatedDataNode* leader = cluster_.find_leader(shard_id);
  if (leader == nullptr || leader->get_worker().is_paused()) return;
  leader->get_application().get_session(shard_id).discard_former_member(
      draw_log_node().get_address());
}

void FaultInjector::hand_over() {
  const ShardId shard_id = draw_shard();
  SimulatedDataNode* leader = cluster_.find_leader(shard_id);
  if (leader == nullptr || leader->get_worker().is_paused()) return;
  const std::string successor_name = scheduler_.draw_chance(0.8) ? draw_data_node().get_name() : "";
  scheduler_.trace("operator: {} hands shard {} over to '{}'", leader->get_name(), shard_id,
                   successor_name);
  leader->get_application().start_handover(shard_id, successor_name);
}

}  // namespace keelkv::simulation
