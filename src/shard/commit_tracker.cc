#include "shard/commit_tracker.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "base/injection.h"

namespace keelkv::shard {
namespace {

// A reply of a term that is no longer retained fails as if it had timed out.
constexpr std::size_t kMaxEarlierTerms = 16;

}  // namespace

void CommitTracker::begin_term(Lsn commit_lsn) {
  earlier_terms_.push_back(latest_term_);
  if (earlier_terms_.size() > kMaxEarlierTerms) earlier_terms_.pop_front();
  active_term_id_ = latest_term_.id + 1;
  latest_term_ = {.id = active_term_id_, .commit_lsn = commit_lsn};
  wake_all_waiters();
}

void CommitTracker::advance_commit(Lsn lsn) {
  latest_term_.commit_lsn = std::max(latest_term_.commit_lsn, lsn);
  wake_up_to(commit_waiters_, static_cast<std::int64_t>(lsn));
  wake_up_to(offer_waiters_, static_cast<std::int64_t>(lsn));
  if (active_term_id_ == 0) wake_state_waiters();
}

void CommitTracker::advance_confirmation() {
  refresh_confirmation();
  wake_up_to(confirmation_waiters_, static_cast<std::int64_t>(latest_term_.confirmed_round));
}

void CommitTracker::end_term() {
  active_term_id_ = 0;
  wake_all_waiters();
}

void CommitTracker::seal_term() {
  if (!std::exchange(latest_term_.is_sealed, true)) wake_all_waiters();
}

void CommitTracker::set_primary_known(bool is_known) {
  is_primary_known_ = is_known;
  wake_state_waiters();
}

void CommitTracker::expire_waiters(MonotonicTime now) {
  for (WaiterSet* waiters : {&commit_waiters_, &offer_waiters_, &confirmation_waiters_}) {
    for (auto iterator = waiters->begin(); iterator != waiters->end();) {
      Waiter& waiter = *iterator++;
      if (waiter.deadline_ > now) continue;
      waiter.unlink();
      waiter.wake();
    }
  }
  wake_state_waiters();
}

void CommitTracker::close() {
  is_closed_ = true;
  callbacks_ = {};
  end_term();
}

ExecutionStamp CommitTracker::refresh_confirmation() {
  const ExecutionStamp stamp = make_stamp();
  if (active_term_id_ != 0) {
    latest_term_.confirmed_round =
        std::max(latest_term_.confirmed_round, callbacks_.get_confirmed_round(stamp.time));
  }
  return stamp;
}

ExecutionStamp CommitTracker::make_stamp() const {
  if (!is_closed_) return callbacks_.make_stamp();
  return {MonotonicTime::max() - reply_timeout_, std::numeric_limits<ReadRound>::max()};
}

bool CommitTracker::is_committed(const Dependency& dependency) const {
  const Term* term = find_term(dependency.term_id);
  return term != nullptr && dependency.lsn <= term->commit_lsn;
}

Lsn CommitTracker::get_commit_lsn(TermId term_id) const {
  const Term* term = find_term(term_id);
  return term == nullptr ? Lsn() : term->commit_lsn;
}

bool CommitTracker::is_confirmed(const Dependency& dependency, const ExecutionStamp& stamp) const {
  return dependency.term_id == active_term_id_ &&
         (dependency.wrote_record || stamp.round <= latest_term_.confirmed_round ||
          reach_injection_point("bug_offer_unconfirmed_read"));
}

ReplyStatus CommitTracker::get_reply_status(const Dependency& dependency,
                                            const ExecutionStamp& stamp, MonotonicTime now) const {
  const Term* term = find_term(dependency.term_id);
  if (term == nullptr)
    return dependency.wrote_record ? ReplyStatus::kUncertain : ReplyStatus::kNotExecuted;

  // A member accepted a committed record before it promised a later epoch, so the record's own
  // commit proves that no later primary had served when its command executed.
  const bool is_confirmed = dependency.wrote_record || stamp.round <= term->confirmed_round ||
                            reach_injection_point("bug_skip_lease_check");
  if (is_confirmed && dependency.lsn <= term->commit_lsn) [[likely]] {
    return ReplyStatus::kRelease;
  }
  const bool has_timed_out = is_closed_ || now >= stamp.time + reply_timeout_;
  if (dependency.wrote_record && !term->is_sealed) {
    return has_timed_out ? ReplyStatus::kUncertain : ReplyStatus::kPending;
  }
  const bool is_refusal_ready = term->id != active_term_id_ && is_primary_known_;
  return has_timed_out || is_refusal_ready ? ReplyStatus::kNotExecuted : ReplyStatus::kPending;
}

void CommitTracker::wait_for_reply(Waiter& waiter, const Dependency& dependency,
                                   const ExecutionStamp& stamp) {
  waiter.deadline_ = stamp.time + reply_timeout_;
  if (dependency.term_id != active_term_id_) {
    wait_for_state_change(waiter);
    return;
  }
  request_confirmation(dependency, stamp.round);
  if (dependency.lsn > latest_term_.commit_lsn) {
    insert_waiter(commit_waiters_, waiter, static_cast<std::int64_t>(dependency.lsn));
  } else {
    insert_waiter(confirmation_waiters_, waiter, static_cast<std::int64_t>(stamp.round));
  }
}

void CommitTracker::wait_for_offer(Waiter& waiter, const Dependency& dependency,
                                   const ExecutionStamp& stamp) {
  if (!is_confirmed(dependency, stamp)) {
    return wait_for_reply(waiter, {.term_id = dependency.term_id}, stamp);
  }
  waiter.deadline_ = stamp.time + reply_timeout_;
  insert_waiter(offer_waiters_, waiter, static_cast<std::int64_t>(dependency.lsn));
}

void CommitTracker::wait_for_commit(Waiter& waiter, Lsn lsn) {
  waiter.deadline_ = MonotonicTime::max();
  insert_waiter(commit_waiters_, waiter, static_cast<std::int64_t>(lsn));
}

void CommitTracker::wait_for_state_change(Waiter& waiter, std::int64_t rank) {
  insert_waiter(state_waiters_, waiter, rank);
}

const CommitTracker::Term* CommitTracker::find_term(TermId id) const {
  if (id == latest_term_.id) [[likely]] {
    return &latest_term_;
  }
  const auto term = std::ranges::find(earlier_terms_, id, &Term::id);
  return term == earlier_terms_.end() ? nullptr : &*term;
}

void CommitTracker::wake_all_waiters() {
  wake_all(commit_waiters_);
  wake_all(offer_waiters_);
  wake_all(confirmation_waiters_);
  wake_all(state_waiters_);
}

void CommitTracker::insert_waiter(WaiterSet& waiters, Waiter& waiter, std::int64_t threshold) {
  waiter.unlink();
  waiter.threshold_ = threshold;
  waiters.insert(waiters.end(), waiter);  // The hint is nearly always right.
}

void CommitTracker::wake_up_to(WaiterSet& waiters, std::int64_t threshold) {
  while (!waiters.empty() && waiters.begin()->threshold_ <= threshold) {
    Waiter& waiter = *waiters.begin();
    waiter.unlink();
    waiter.wake();
  }
}

void CommitTracker::wake_all(WaiterSet& waiters) {
  wake_up_to(waiters, std::numeric_limits<std::int64_t>::max());
}

}  // namespace keelkv::shard
