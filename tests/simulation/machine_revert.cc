#include "simulation/machine_revert.h"

namespace keelkv::simulation {
namespace {

constexpr ShardId kShardId = 0;

}  // namespace

void MachineRevert::inject() {
  Scheduler& scheduler = cluster_.get_scheduler();
  std::optional<log::Membership> membership = cluster_.find_membership(kShardId);
  if (!membership) return;
  std::ranges::rotate(*membership, membership->begin() + scheduler.draw_index(log::kMemberCount));
  SimulatedLogNode& holder = cluster_.find_log_node((*membership)[0].node.name);
  SimulatedLogNode& reverted = cluster_.find_log_node((*membership)[1].node.name);
  SimulatedLogNode& lagging = cluster_.find_log_node((*membership)[2].node.name);

  lagging.kill();
  const MachineImage image = reverted.copy_machine();
  scheduler.run_until(scheduler.draw_log_uniform_duration(20ms, 2s));
  cluster_.get_application().allow_data_loss();

  // A restart shows how much of the holder's commit position is durable.
  holder.kill();
  holder.start();
  if (const log::DiskLog* log = holder.find_log(kShardId)) {
    holder_ = &holder;
    commit_ = log->get_commit_position();
  }
  holder.kill();
  reverted.restore_machine(image);
  for (const auto& node : cluster_.get_data_nodes()) {
    if (scheduler.draw_chance(0.2)) continue;
    node->kill();
    node->start(cluster_.get_application());
  }
  reverted.start();
  lagging.start();
  force_recovery_of_damaged_logs();
}

// Plays the operator. A member that quarantines its log is damaged, as the reverted one may be.
void MachineRevert::force_recovery_of_damaged_logs() {
  cluster_.get_scheduler().schedule(1s, [this] { force_recovery_of_damaged_logs(); });
  SimulatedDataNode& node = cluster_.get_data_node(0);
  if (!node.is_running() || node.get_worker().is_paused()) return;
  for (ShardId shard_id = 0; shard_id < cluster_.get_options().shard_count; ++shard_id) {
    log::LogSession& session = node.get_application().get_session(shard_id);
    if (std::ranges::count(session.get_status().members, log::MemberHealth::kDamaged,
                           &log::MemberStatus::health) > 1) {
      session.force_recover({});
    }
  }
}

void MachineRevert::check_commits_are_kept() {
  if (holder_ == nullptr) return;
  // The holder looks like a voting member even before the leader has reached it.
  cluster_.get_scheduler().run_until(2s);
  const log::DiskLog* log = holder_->find_log(kShardId);
  if (log != nullptr && log->get_contents().contains(commit_)) return;
  const auto lacks_commit = [this](const auto& node) {
    return node->is_running() && node->get_service()->is_voting(kShardId) &&
           node->find_log(kShardId)->get_commit_position() > commit_ &&
           node->find_log(kShardId)->get_epoch_history().contradicts(commit_);
  };
  if (std::ranges::none_of(cluster_.get_log_nodes(), lacks_commit) ||
      holder_->has_quarantined(kShardId, commit_)) {
    return;
  }
  cluster_.get_scheduler().report_violation("{} has dropped the committed lsn {} of epoch {}",
                                            holder_->get_address().name, commit_.lsn,
                                            commit_.epoch);
}

}  // namespace keelkv::simulation
