#include "log/client/witness.h"

#include <algorithm>

#include "base/injection.h"
#include "base/logging.h"

namespace keelkv::log {
namespace {

// A leader renews its exclusion for each new session, unless the shard has stopped.
constexpr std::size_t kMaxSessionCount = 8;
// A member answers twice a second, and an observation outlasts a silence of one second.
constexpr Duration kMaxUnobservedRunTime = 2s;

}  // namespace

Witness::Witness(ClientContext& context, ShardId shard_id, ProposerId proposer)
    : context_(context), store_(context.get_options().witness_store) {
  if (store_ != nullptr) record_ = store_->find_record(shard_id).value_or(WitnessRecord{});
  record_.shard_id = shard_id;
  record_.sessions.insert(record_.sessions.begin(), {proposer});
  record_.sessions.resize(std::min(record_.sessions.size(), kMaxSessionCount));
  earlier_members_ = record_.members;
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
  member.sync_mark.nonce = record_.sessions.front().proposer;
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
  record_.members = std::move(members);
  store_record();
}

bool Witness::record_won_election(const Election& election) {
  if (election.depends_on_sole_source()) reach_injection_point("log_sole_source_elected");
  if (!election.is_bypass()) return true;
  const Epoch epoch = election.get_epoch();
  if (record_.sessions.front().last_bypass_epoch != epoch) {
    reach_injection_point("log_exclusion_bypassed");
    for (TieBreakerSession& session : record_.sessions) {
      session.last_bypass_epoch = epoch;
      if (reach_injection_point("bug_forget_bypass_for_earlier_sessions")) break;
    }
    store_record();
    if (store_ != nullptr) bypass_request_number_ = store_->request_sync();
  }
  return store_ == nullptr || store_->is_synced(bypass_request_number_) ||
         reach_injection_point("bug_bypass_before_witness_sync");
}

bool Witness::has_own_record() const {
  return record_.cluster_id == context_.get_cluster_id() && record_.sessions.size() > 1;
}

void Witness::store_record() {
  // Release 0.4 would run on without updating the record. It cannot return once one exists.
  if (store_ == nullptr ||
      (!has_own_record() && context_.get_cluster_version() < ClusterVersion::k4 &&
       !reach_injection_point("bug_store_witness_before_finalization"))) {
    return;
  }
  if (!has_own_record()) record_.commit = {};
  record_.cluster_id = context_.get_cluster_id();
  WitnessRecord record = record_;
  record.commit = std::max(record.commit, applied_);
  const bool is_first = slot_ == nullptr;
  slot_ = store_->store_record(record);
  // An exclusion may name this session at any time.
  if (is_first && slot_ != nullptr) store_->request_sync();
}

bool has_observed_stop(const Observation& earlier, const LogStatus& status,
                       const Observation& current) {
  const ClockReading& reading = earlier.reading;
  if (reading.incarnation != status.incarnation || status.leader_epoch != 0) return false;
  const Duration unobserved_time = status.previous_stop_time - reading.node_time;
  const bool has_stopped_in_time =
      (unobserved_time >= Duration::zero() && unobserved_time <= kMaxUnobservedRunTime) ||
      reach_injection_point("bug_ignore_stop_time");
  const bool has_missed_time =
      current.reading.node_time <= status.previous_stop_time ||
      has_local_clock_missed_time(reading, current.reading, /*uses_wall_clock=*/false,
                                  current.arrival_time) ||
      has_node_clock_missed_time(reading, current.reading,
                                 current.reading.request_time - earlier.arrival_time);
  return has_stopped_in_time &&
         (!has_missed_time || reach_injection_point("bug_ignore_missed_time_of_witness"));
}

}  // namespace keelkv::log
