// The command path and maintenance. shard_roles.cc follows the log.
#include "shard/shard.h"

#include "base/injection.h"
#include "shard/record_size.h"

namespace keelkv::shard {

Shard::Shard(ShardOptions options, log::LogClient& log_client, ShardHost& host)
    : options_(std::move(options)),
      host_(host),
      database_(std::make_unique<store::Database>()),
      tracker_(std::make_shared<CommitTracker>(
          options_.reply_timeout,
          CommitTracker::Callbacks{
              .make_stamp =
                  [this] {
                    return ExecutionStamp{host_.read_monotonic_clock(), session_->get_read_round()};
                  },
              .get_confirmed_round =
                  [this](MonotonicTime now) { return session_->get_confirmed_round(now); },
              .request_confirmation =
                  [this](ReadRound round) { session_->request_confirmation(round); }})),
      gated_actions_(*tracker_, [this] { host_.schedule_background_work(); }),
      slots_(options_.initial_slots),
      session_(log_client.open_session(options_.session, *this)) {
  database_->set_served_slots(slots_.get_served_slots());
  database_->set_task_runner(make_task_runner(TaskLength::kLong));
}

Shard::~Shard() {
  tracker_->close();
  moves_.get_source().end_term();
  end_forked_requests();
  forks_.discard_group();
  database_->detach_listeners();
  host_.dispose_database(std::move(database_));
}

void Shard::end_forked_requests() {
  forks_.interrupt_requests(applied_lsn_);
  forks_.get_scheduler().run_step(now_);
}

Admission Shard::admit_slow_path(ReplyGate& gate, const Request& request) {
  if (request.wait_reason == store::WaitReason::kLock) return wait_for_lock(gate);
  if (request.wait_reason != store::WaitReason::kNone)
    return wait_for_time(gate, request.wait_reason);
  if (is_offloaded()) return wait_for_offload(gate);
  if (gate.holds_reply_of_ended_term(*tracker_)) {
    tracker_->wait_for_state_change(gate.admission_waiter_);
    return Admission::kWait;
  }
  const bool is_replica_read = role_ == Role::kReplica && request.access == Access::kReplicaRead;
  if (role_ != Role::kPrimary && !is_replica_read) {
    return primary_node_.empty() ? wait_for_admission(gate, unavailable_since_)
                                 : Admission::kNotPrimary;
  }
  if (request.slot && !slots_.is_owned(*request.slot)) {
    // A source redirects here as soon as the primary has committed ownership.
    const bool may_be_behind =
        is_replica_read && !primary_node_.empty() && !slots_.find_new_owner(*request.slot);
    return may_be_behind ? Admission::kNotPrimary : Admission::kSlotMoved;
  }
  if (is_replica_read) return Admission::kExecute;
  if (!slots_.is_admitted(request.slot, request.access == Access::kWrite)) {
    return wait_for_admission(gate, frozen_since_);
  }
  return is_accepting_commands_ ? wait_for_backlog(gate)
                                : wait_for_admission(gate, unavailable_since_);
}

Admission Shard::wait_for_backlog(ReplyGate& gate) {
  is_backlog_blocking_ = true;
  backlog_limit_.record_full_backlog();
  BacklogWait& wait = gate.backlog_wait_;
  if (wait.ticket == 0) wait = {++last_backlog_ticket_, session_->get_last_lsn()};
  if (wait.initial_lsn != session_->get_last_lsn()) {
    wait.deadline = std::min(wait.deadline, now_ + options_.reply_timeout / 3);
  }
  const Admission admission =
      now_ >= wait.deadline ? Admission::kOverloaded : wait_for_admission(gate, unavailable_since_);
  if (admission == Admission::kWait) {
    tracker_->wait_for_state_change(gate.admission_waiter_, wait.ticket);
  } else {
    wait.ticket = 0;
  }
  return admission;
}

// The timeout counts from the first command that had to wait, so that a connection's later commands
// are refused at once instead of waiting one after another.
Admission Shard::wait_for_admission(ReplyGate& gate, std::optional<MonotonicTime>& waiting_since) {
  if (!waiting_since) waiting_since = now_;
  if (now_ - *waiting_since >= options_.reply_timeout) return Admission::kUnavailable;
  tracker_->wait_for_state_change(gate.admission_waiter_);
  return Admission::kWait;
}

store::TransactionMode Shard::select_mode(const ReplyGate& gate, const Request& request) const {
  if (role_ != Role::kPrimary) return store::TransactionMode::kReplica;
  // A client of a gateway may already know of an offered record, so no read may precede that.
  if (session_->get_offered_lsn() > applied_lsn_ &&
      !reach_injection_point("bug_read_before_offered_record")) {
    return store::TransactionMode::kLatest;
  }
  return request.may_read_committed && !gate.holds_uncommitted_reply()
             ? store::TransactionMode::kCommitted
             : store::TransactionMode::kLatest;
}

bool Shard::finish_command(ReplyGate& gate, const Request& request, std::size_t reply_begin,
                           store::Transaction& transaction, Dependency& dependency) {
  command_transaction_ = nullptr;
  if (postponed_request_) [[unlikely]] {
    transaction.roll_back();
    std::ignore = transaction.finish();
    gate.get_buffer().resize(reply_begin);
    return true;
  }
  const bool is_too_large = exceeds_record(transaction);
  if (is_too_large) [[unlikely]] {
    refuse_oversized_transaction(transaction, gate.get_buffer(), reply_begin);
  }
  const store::TransactionResult result = transaction.finish();
  if (result.must_retry) [[unlikely]] {
    gate.get_buffer().resize(reply_begin);
    return false;
  }
  if (result.wait_reason != store::WaitReason::kNone) [[unlikely]] {
    gate.get_buffer().resize(reply_begin);
    postponed_request_ = {
        .access = request.access, .slot = request.slot, .wait_reason = result.wait_reason};
    return true;
  }
  gate.time_wait_.record_completed_attempt();
  gate.backlog_wait_.ticket = 0;
  if (role_ != Role::kPrimary) return true;

  // A request without a reply has blocked or is about to fork, so this is not its final record.
  if (gate.receipt_source_ != nullptr && request.access == Access::kWrite &&
      !result.effects.empty() && reply_begin < gate.get_buffer().size()) {
    gate.receipt_source_->write_receipt(std::string_view(gate.get_buffer()).substr(reply_begin),
                                        record_buffer_);
    log_transaction({.effects = record_buffer_.append(result.effects)}, dependency);
    record_buffer_.clear();
    if (record_buffer_.capacity() > kMaxReceiptBytes) record_buffer_.shrink_to_fit();
  } else {
    log_transaction(result, dependency);
  }
  dependency.was_undone = is_too_large;
  gate.hold_reply(tracker_, reply_begin, dependency, request.slot,
                  request.access == Access::kWrite);
  return true;
}

void Shard::log_transaction(const store::TransactionResult& result, Dependency& dependency) {
  dependency.lsn = result.dependency_lsn;
  dependency.term_id = tracker_->get_active_term_id();
  if (!result.effects.empty()) {
    dependency.lsn = session_->append(result.effects);
    dependency.wrote_record = true;
    if (!latency_sample_) latency_sample_ = {dependency.lsn, now_};
  } else if (dependency.lsn != 0 && reach_injection_point("bug_skip_dirty_check")) {
    dependency.lsn = 0;
  }
}

Dependency Shard::try_log_fence(std::string_view gateway_node) {
  if (!is_accepting_commands_ || is_offloaded()) return {};
  std::string record(1, static_cast<char>(RecordType::kFence));
  return {session_->append(record.append(gateway_node)), tracker_->get_active_term_id(), true};
}

void Shard::tick() {
  refresh_time();
  tracker_->expire_waiters(now_);
  if (is_offloaded()) {
    offload_->has_deferred_tick = true;
    return;
  }
  if (is_accepting_commands_ && !session_->is_backlog_full()) {
    if (divergence_.try_schedule_digest(session_->get_last_lsn(), now_)) {
      session_->append(encode_digest_record(database_->get_digest()));
    }
    expiry_.schedule_expiry();
  }
  if (rebuild_state_ == RebuildState::kScheduled) host_.schedule_background_work();
  moves_.tick(now_);
  database_->tick(now_);
  forks_.tick();
  schedule_database_work();
}

bool Shard::run_background_step() {
  if (is_offloaded()) return false;
  gated_actions_.run_released();
  if (rebuild_state_ == RebuildState::kScheduled) start_rebuild();
  const bool is_expiring = expiry_.is_due() && expiry_.run_step();
  if (database_->has_background_work()) database_->run_background_step();
  const bool is_streaming = moves_.run_step();
  const bool has_task_ended = has_task_ended_->exchange(false);
  if (has_task_ended) database_->resume_merging();
  const bool is_logging = forks_.run_step(has_task_ended);
  return is_expiring || is_streaming || is_logging || database_->has_background_work();
}

void Shard::schedule_database_work() {
  if (database_->has_background_work()) host_.schedule_background_work();
}

void Shard::hand_over(std::string successor_node) {
  if (std::exchange(is_accepting_commands_, false)) {
    session_->release_leadership(std::move(successor_node));
    if (is_offloaded()) host_.handle_state_change();
  }
}

void Shard::set_key_observer(store::KeyObserver* observer) {
  key_observer_ = observer;
  if (!is_offloaded()) database_->set_observer(observer);
}

}  // namespace keelkv::shard
