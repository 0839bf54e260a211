#include "log/client/read_confirmer.h"

#include "base/check.h"
#include "base/injection.h"

namespace keelkv::log {
namespace {

constexpr Duration kQuorumRetryDelay = 20ms;

}  // namespace

ReadConfirmer::ReadConfirmer(ClientContext& context, ShardId shard_id, Lease& lease)
    : context_(context),
      shard_id_(shard_id),
      mode_(context.get_options().read_mode),
      lease_(lease) {}

void ReadConfirmer::set_members(const Membership& membership) {
  std::vector<ConnectionHandle> connections;
  channel_ = nullptr;
  for (const Member& member : membership) {
    connections.emplace_back(context_, member.node);
    if (mode_ != ReadMode::kLease && member.node.site == context_.get_options().site) {
      channel_ = &context_.get_confirmation_channel(connections.back().get_id());
    }
  }
  connections_ = std::move(connections);
  update_binding();
}

void ReadConfirmer::record_confirmer_status(const LogStatus& status) {
  explicit_machine_id_ = status.has_explicit_machine ? status.lease.machine_id : 0;
}

ReadRound ReadConfirmer::get_confirmed_round(MonotonicTime now) {
  if (mode_ == ReadMode::kLease && now <= lease_.get_expiry()) {
    confirmed_round_ = context_.close_read_round();
    return confirmed_round_;
  }
  confirmed_round_ = std::max(confirmed_round_, lease_.get_quorum_round());
  if (can_use_confirmer_) {
    const ConfirmationResult& result = channel_->get_result();
    if (result.round > confirmed_round_ && lease_.check_confirmation(result)) {
      confirmed_round_ = result.round;
    }
  }
  return confirmed_round_;
}

bool ReadConfirmer::request_round(ReadRound round) {
  if (round <= requested_round_) return false;
  KEELKV_CHECK(round <= context_.get_read_round(), "read round {} has not begun", round);
  requested_round_ = round;
  if (can_use_confirmer_) channel_->request_round(round, shard_id_);
  return true;
}

bool ReadConfirmer::take_progress(MonotonicTime now) {
  if (reported_round_ >= requested_round_) return false;
  const ReadRound round = std::min(get_confirmed_round(now), requested_round_);
  return std::exchange(reported_round_, round) != round;
}

MonotonicTime ReadConfirmer::poll(MonotonicTime now) {
  update_binding();
  if (is_renewal_due_) start_quorum_round(now);
  return is_pending() ? continue_request(now) : MonotonicTime::max();
}

// A leader that confirms only by quorum rounds binds its lease too, which makes it revocable.
void ReadConfirmer::update_binding() {
  static constexpr ConfirmationResult kNoResult;
  const ConfirmationResult& result = channel_ == nullptr ? kNoResult : channel_->get_result();
  if (channel_ != nullptr && result.round == 0) {
    channel_->request_round(context_.get_read_round(), shard_id_);
  }
  // Guests of one hypervisor have different boot IDs, and are suspended together.
  const LogClientOptions& options = context_.get_options();
  const bool are_machines_explicit =
      (options.has_explicit_machine && result.machine_id == explicit_machine_id_) ||
      reach_injection_point("bug_trust_boot_id");
  can_use_confirmer_ = mode_ == ReadMode::kConfirmed && result.reading.id.is_valid() &&
                       are_machines_explicit &&
                       (are_different_machines(result.machine_id, options.machine_id) ||
                        reach_injection_point("bug_confirm_on_own_machine"));
  if (result.reading.id == bound_id_) [[likely]] {
    return;
  }
  bound_id_ = result.reading.id;
  lease_.bind_confirmer(result.reading);
  // Members that learn of the new binding ignore a revocation of the previous one.
  is_renewal_due_ = true;
}

MonotonicTime ReadConfirmer::continue_request(MonotonicTime now) {
  // An answer beyond the confirmed round has found the lease expired on one of the two clocks.
  if (can_use_confirmer_ && channel_->get_result().round <= confirmed_round_) [[likely]] {
    channel_->request_round(requested_round_, shard_id_);
    const MonotonicTime deadline = channel_->get_answer_deadline(now);
    if (now < deadline) return deadline;
  }
  if (requested_round_ > last_quorum_round_ || now >= quorum_retry_time_) {
    reach_injection_point("log_read_needs_quorum_round");
    start_quorum_round(now);
  }
  return quorum_retry_time_;
}

void ReadConfirmer::start_quorum_round(MonotonicTime now) {
  is_renewal_due_ = false;
  last_quorum_round_ = context_.get_read_round();
  quorum_retry_time_ = now + kQuorumRetryDelay;
  lease_.record_worker_progress(now);
  const LeaseClaim claim = *lease_.make_claim(now);
  for (const ConnectionHandle& connection : connections_) {
    context_.add_lease_claim(connection.get_id(), claim);
  }
}

}  // namespace keelkv::log
