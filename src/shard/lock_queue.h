// Orders the requests that wait for the locks of transactions across shards. Performs no I/O. See
// docs/contributors/formats/locks.md.
#pragma once

#include <boost/intrusive/set.hpp>
#include <list>
#include <memory>
#include <optional>

#include "shard/commit_tracker.h"
#include "store/lock_conflict.h"

namespace keelkv::shard {

class LockQueue;

// Holds the state of one request from its first wait for a lock until its end. It claims each key
// at which the request has waited, so that a stream of new locks cannot starve the request.
class LockWait {
 public:
  LockWait(std::shared_ptr<LockQueue> queue, CommitTracker::Waiter& waiter, Lsn horizon);

  // A read of whole tables waits only for the locks up to this LSN.
  Lsn get_horizon() const { return horizon_; }
  // The request cannot proceed while the metadata entry with this name exists. It may be empty.
  const std::string& get_lock_name() const { return lock_name_; }
  // Returns whether the request has tried recently, and no lock or claim of its keys has ended
  // since.
  bool is_retry_futile(MonotonicTime now) const { return now < next_retry_time_; }
  void renew_claims(MonotonicTime now) { renewal_time_ = now; }
  // Gives up the claims, and wakes the requests that have waited for them.
  void end();

 private:
  friend class LockQueue;

  struct Claim : boost::intrusive::set_base_hook<
                     boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    bool operator<(const Claim& other) const { return hash < other.hash; }

    LockWait* wait = nullptr;
    std::uint64_t hash = 0;  // It is 0 for whole tables.
    bool is_write = false;
  };

  const std::shared_ptr<LockQueue> queue_;
  CommitTracker::Waiter& waiter_;
  const Lsn horizon_;
  const std::uint64_t ticket_;
  std::optional<store::AttemptId> age_;  // It is empty for a plain request.
  std::optional<SlotRange> cleared_slots_;
  std::string lock_name_;
  MonotonicTime renewal_time_;
  MonotonicTime next_retry_time_;
  std::list<Claim> claims_;
};

class LockQueue {
 public:
  // A waiting request tries again at each tick. One that has not for this long claims nothing.
  static constexpr Duration kClaimTimeout = 200ms;

  // Describes a request for a new lock. `wait` is null unless it has waited.
  struct Locker {
    store::AttemptId age;
    const LockWait* wait = nullptr;
    MonotonicTime now;
  };

  void add_claims(LockWait& wait, const store::LockConflict& conflict, MonotonicTime now);
  // Wakes the requests that have waited for the key with `hash`.
  void wake_waiters(std::uint64_t hash) { wake_waiters(hash, /*only_transactions=*/false); }

  // Returns whether `locker` must leave the key to a move, an older transaction or a plain request
  // that has waited for longer.
  bool is_claimed(const store::KeyLocation& key, bool is_exclusive, const Locker& locker) const;
  // A move claims `slots` until `deadline`. Each call replaces the previous one.
  void claim_slots(const SlotSet& slots, MonotonicTime deadline) {
    moving_slots_ = slots;
    move_deadline_ = deadline;
  }

  // Returns the number of requests that have begun to wait.
  std::uint64_t get_wait_count() const { return wait_count_; }

 private:
  friend class LockWait;

  using Claim = LockWait::Claim;

  auto find_claims(std::uint64_t hash) const;
  void wake_waiters(std::uint64_t hash, bool only_transactions);

  boost::intrusive::multiset<Claim, boost::intrusive::constant_time_size<false>> claims_;
  std::uint64_t wait_count_ = 0;
  SlotSet moving_slots_;
  MonotonicTime move_deadline_ = MonotonicTime::min();
};

}  // namespace keelkv::shard
