#include "log/client/witness.h"

#include <algorithm>

#include "base/injection.h"
#include "base/logging.h"

namespace keelkv::log {

Witness::Witness(ClientContext& context, ShardId shard_id, ProposerId proposer)
    : context_(context), proposer_(proposer), store_(context.get_options().witness_store) {
  const std::optional<WitnessRecord> record =
      store_ != nullptr ? store_->find_record(shard_id) : std::nullopt;
  has_earlier_record_ = record.has_value();
  record_ = record.value_or(WitnessRecord{shard_id});
  earlier_members_ = std::move(record_.members);
}

Witness::~Witness() {
  if (slot_ != nullptr) store_->release_record(record_.shard_id);
}

std::optional<WitnessedMember> Witness::take_earlier_member(std::string_view node_name) {
  const auto element = std::ranges::find(earlier_members_, node_name, &WitnessedMember::node_name);
  if (element == earlier_members_.end()) return std::nullopt;
  WitnessedMember member = std::move(*element);
  earlier_members_.erase(element);
  // A member that is reverted twice must not get the same incarnation again.
  member.sync_mark.nonce = proposer_;
  if (reach_injection_point("bug_forget_witnessed_sync_mark")) member.sync_mark = {};
  return member;
}

Position Witness::get_earlier_commit() const {
  return has_own_record() && !reach_injection_point("bug_forget_witnessed_commit") ? record_.commit
                                                                                   : Position{};
}

void Witness::check_earlier_commit(const MemberReports& reports) {
  const Position commit = get_earlier_commit();
  const auto lacks_commit = [commit](const LogStatus* status) {
    return status != nullptr && std::max(status->end, status->snapshot) < commit;
  };
  if (!std::ranges::all_of(reports, lacks_commit)) return;
  log_warning("shard {}: no member has lsn {} of epoch {}, which this node had applied before",
              record_.shard_id, commit.lsn, commit.epoch);
  record_.commit = {};
}

void Witness::record_members(std::vector<WitnessedMember> members) {
  // Release 0.4 would run on without updating the record. It cannot return once one exists.
  if (store_ == nullptr ||
      (!has_own_record() && context_.get_cluster_version() < ClusterVersion::k4)) {
    return;
  }
  if (!has_own_record()) record_.commit = {};
  record_.cluster_id = context_.get_cluster_id();
  slot_ = store_->store_record({record_.shard_id, record_.cluster_id,
                                std::max(record_.commit, applied_), std::move(members)});
}

bool Witness::has_own_record() const {
  return has_earlier_record_ && record_.cluster_id == context_.get_cluster_id();
}

}  // namespace keelkv::log
