// Decides whether a reply may leave: what this copy knows about the records that it proposed and
// about the reads at whose arrival it was the only primary. Not thread-safe.
#pragma once

#include <boost/intrusive/set.hpp>
#include <cstdint>
#include <deque>
#include <functional>

#include "base/clock.h"
#include "base/read_mode.h"
#include "base/types.h"

namespace keelkv::shard {

// Numbers this copy's uninterrupted periods as primary, from 1. A term can span several epochs.
using TermId = std::uint32_t;

// Holds what a reply was derived from.
struct Dependency {
  Lsn lsn = 0;         // This is the highest uncommitted record that it observed or wrote, or 0.
  TermId term_id = 0;  // It is 0 if the reply depends on nothing.
  bool wrote_record = false;  // The record at `lsn` is the command's own.
  bool was_undone = false;    // The command was too large for a record, and had no effect.
};

// Taken after a command has executed.
struct ExecutionStamp {
  MonotonicTime time;   // The reply's timeout counts from here.
  ReadRound round = 0;  // The command arrived in this round or an earlier one.
};

enum class ReplyStatus : std::uint8_t {
  kPending,
  kRelease,
  kNotExecuted,  // The command left nothing in the log, and never will.
  kUncertain,    // The command's record may still commit, or may have.
};

class CommitTracker {
 public:
  // Waits for one condition at a time. wake() is called once per wait, possibly before the
  // condition holds. The callback rule of docs/contributors/architecture.md applies.
  class Waiter : public boost::intrusive::set_base_hook<
                     boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    virtual ~Waiter() = default;
    virtual void wake() = 0;

    bool operator<(const Waiter& other) const { return threshold_ < other.threshold_; }

   private:
    friend class CommitTracker;

    std::int64_t threshold_ = 0;
    MonotonicTime deadline_;
  };

  struct Callbacks {
    std::function<ExecutionStamp()> make_stamp;
    // See log::LogSession for these two.
    std::function<ReadRound(MonotonicTime now)> get_confirmed_round;
    std::function<void(ReadRound round)> request_confirmation;
  };

  // A reply that is still pending `reply_timeout` after its execution fails.
  CommitTracker(Duration reply_timeout, Callbacks callbacks)
      : reply_timeout_(reply_timeout), callbacks_(std::move(callbacks)) {}

  // --- Input from the shard ---

  void begin_term(Lsn commit_lsn);
  // The latest term's records up to `lsn` are committed. Also valid after the term has ended.
  void advance_commit(Lsn lsn);
  // Wakes the replies whose rounds have been confirmed.
  void advance_confirmation();
  // The records up to `lsn` may now be offered to gateways.
  void advance_offer(Lsn lsn) {
    latest_term_.offerable_lsn = lsn;
    wake_up_to(offer_waiters_, static_cast<std::int64_t>(lsn));
  }
  void end_term();
  // The latest term's records above its commit position will never commit.
  void seal_term();
  // While no primary is known, a refusal could not name one, so it is delayed until its timeout.
  void set_primary_known(bool is_known);
  // Wakes the waiters that have timed out. Call it several times per reply timeout.
  void expire_waiters(MonotonicTime now);
  void wake_state_waiters() { wake_all(state_waiters_); }
  // The shard is gone: everything pending fails.
  void close();

  // --- Queries ---

  // Reads the clock and the confirmed round. Call it before a series of get_reply_status().
  // Returns the stamp of a command that has just executed.
  ExecutionStamp refresh_confirmation();
  ExecutionStamp make_stamp() const;
  TermId get_active_term_id() const { return active_term_id_; }
  Lsn get_offerable_lsn() const { return latest_term_.offerable_lsn; }
  bool is_committed(const Dependency& dependency) const;
  // Returns how far the records of the term are known to have committed.
  Lsn get_commit_lsn(TermId term_id) const;
  // Returns whether a reply of the active term waits for nothing but the commit of its dependency.
  bool is_confirmed(const Dependency& dependency, const ExecutionStamp& stamp) const;

  ReplyStatus get_reply_status(const Dependency& dependency, const ExecutionStamp& stamp,
                               MonotonicTime now) const;

  // Starts the confirmation of `round`, if a reply with `dependency` still needs it.
  void request_confirmation(const Dependency& dependency, ReadRound round) {
    if (dependency.wrote_record || dependency.term_id != active_term_id_ ||
        round <= std::max(latest_term_.confirmed_round, latest_term_.requested_round)) {
      return;
    }
    latest_term_.requested_round = round;
    callbacks_.request_confirmation(round);
  }

  // Wakes `waiter` when the status, which is kPending, may have changed.
  void wait_for_reply(Waiter& waiter, const Dependency& dependency, const ExecutionStamp& stamp);
  // Works like wait_for_reply(), but also wakes `waiter` at advance_offer().
  void wait_for_offer(Waiter& waiter, const Dependency& dependency, const ExecutionStamp& stamp);
  // Wakes `waiter` when the active term commits `lsn` or ends.
  void wait_for_commit(Waiter& waiter, Lsn lsn);
  // Wakes `waiter` when the shard's role or capacity changes, and at each expire_waiters().
  // Waiters are woken in ascending `rank`, and then in the order of the calls.
  void wait_for_state_change(Waiter& waiter, std::int64_t rank = 0);

 private:
  struct Term {
    TermId id = 0;
    Lsn commit_lsn = 0;
    Lsn offerable_lsn = 0;
    ReadRound confirmed_round = 0;
    ReadRound requested_round = 0;
    bool is_sealed = false;
  };

  using WaiterSet = boost::intrusive::multiset<Waiter, boost::intrusive::constant_time_size<false>>;

  const Term* find_term(TermId id) const;
  void wake_all_waiters();
  static void insert_waiter(WaiterSet& waiters, Waiter& waiter, std::int64_t threshold);
  static void wake_up_to(WaiterSet& waiters, std::int64_t threshold);
  static void wake_all(WaiterSet& waiters);

  const Duration reply_timeout_;
  Callbacks callbacks_;
  Term latest_term_;
  std::deque<Term> earlier_terms_;
  TermId active_term_id_ = 0;
  bool is_primary_known_ = false;
  bool is_closed_ = false;
  WaiterSet commit_waiters_;        // These wait for an LSN.
  WaiterSet offer_waiters_;         // These wait for an LSN.
  WaiterSet confirmation_waiters_;  // These wait for a round.
  WaiterSet state_waiters_;
};

}  // namespace keelkv::shard
