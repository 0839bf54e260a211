#include "simulation/early_reply_checker.h"

#include "base/injection.h"
#include "log/client/election.h"

namespace keelkv::simulation {

void EarlyReplyChecker::record_release(log::Position position, std::uint64_t state) {
  reach_injection_point("simulation_reply_released_before_commit");
  if (releases_.try_emplace(position.lsn, position.epoch, state).first->second.state != state) {
    cluster_.get_scheduler().report_violation("shard {} has released two records at lsn {}",
                                              shard_id_, position.lsn);
  }
  check_elections();
}

void EarlyReplyChecker::record_commit(Lsn lsn, std::uint64_t state) {
  if (const auto release = releases_.extract(lsn); release && release.mapped().state != state) {
    cluster_.get_scheduler().report_violation("shard {} has lost the released lsn {}", shard_id_,
                                              lsn);
  }
}

void EarlyReplyChecker::check_elections() const {
  if (releases_.empty()) return;
  const std::optional<log::Membership> membership = cluster_.find_membership(shard_id_);
  if (!membership) return;
  std::vector<const log::DiskLog*> logs;
  for (const log::Member& member : *membership) {
    const SimulatedLogNode& node = cluster_.find_log_node(member.node.name);
    if (node.find_log(shard_id_) == nullptr) continue;
    const log::LogStatus status = *node.get_service()->get_status(shard_id_);
    if (log::get_member_health(member, &status) != log::MemberHealth::kVoting) continue;
    logs.push_back(node.find_log(shard_id_));
  }
  std::ranges::sort(logs, {}, &log::DiskLog::get_end);
  const auto& [lsn, release] = *releases_.rbegin();
  for (std::size_t index = 1; index < logs.size(); ++index) {
    const log::DiskLog& log = *logs[index];
    if (lsn <= log.get_end().lsn && log.get_epoch_at(lsn) == release.epoch) continue;
    cluster_.get_scheduler().report_violation(
        "two voting members of shard {} could elect a leader without the released lsn {}",
        shard_id_, lsn);
  }
}

}  // namespace keelkv::simulation
