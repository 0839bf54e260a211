#include "shard/lock_queue.h"

#include <algorithm>
#include <ranges>

namespace keelkv::shard {
namespace {

// A request that meets more keys in turn gives up its oldest claims.
constexpr std::size_t kMaxClaimCount = 256;

}  // namespace

LockWait::LockWait(std::shared_ptr<LockQueue> queue, CommitTracker::Waiter& waiter, Lsn horizon)
    : queue_(std::move(queue)),
      waiter_(waiter),
      horizon_(horizon),
      ticket_(++queue_->wait_count_) {}

void LockWait::end() {
  for (; !claims_.empty(); claims_.pop_front()) {
    claims_.front().unlink();
    queue_->wake_waiters(claims_.front().hash, /*only_transactions=*/true);
  }
}

auto LockQueue::find_claims(std::uint64_t hash) const {
  Claim probe;
  probe.hash = hash;
  const auto [first, end] = claims_.equal_range(probe);
  return std::ranges::subrange(first, end);
}

void LockQueue::add_claims(LockWait& wait, const store::LockConflict& conflict, MonotonicTime now) {
  wait.renew_claims(now);
  wait.next_retry_time_ = now + kClaimTimeout;
  wait.lock_name_ = conflict.lock_name;
  wait.age_ = conflict.waiter_age;
  if (conflict.cleared_slots) {
    const SlotRange earlier = wait.cleared_slots_.value_or(*conflict.cleared_slots);
    wait.cleared_slots_ = {std::min(earlier.first, conflict.cleared_slots->first),
                           std::max(earlier.last, conflict.cleared_slots->last)};
  }
  const auto add_claim = [&](std::uint64_t hash, bool is_write) {
    if (const auto known = std::ranges::find(wait.claims_, hash, &Claim::hash);
        known != wait.claims_.end()) {
      known->is_write |= is_write;
      return;
    }
    if (wait.claims_.size() == kMaxClaimCount) wait.claims_.pop_front();
    Claim& claim = wait.claims_.emplace_back();
    claim.wait = &wait;
    claim.hash = hash;
    claim.is_write = is_write;
    claims_.insert(claim);
  };
  for (const auto& [hash, is_write] : conflict.keys) add_claim(hash, is_write);
  if (conflict.awaits_tables) add_claim(0, /*is_write=*/false);
}

void LockQueue::wake_waiters(std::uint64_t hash, bool only_transactions) {
  for (const Claim& claim : find_claims(hash)) {
    if (only_transactions && !claim.wait->age_) continue;
    claim.wait->next_retry_time_ = MonotonicTime::min();
    CommitTracker::Waiter& waiter = claim.wait->waiter_;
    if (!waiter.is_linked()) continue;
    waiter.unlink();
    waiter.wake();
  }
}

bool LockQueue::is_claimed(const store::KeyLocation& key, bool is_exclusive,
                           const Locker& locker) const {
  const auto slot = static_cast<Slot>(key.table % kSlotCount);
  if (locker.now < move_deadline_ && moving_slots_[slot]) return true;
  if (claims_.empty()) return false;
  const auto precedes_locker = [&](const LockWait& wait) {
    if (&wait == locker.wait || locker.now - wait.renewal_time_ > kClaimTimeout) return false;
    return wait.age_ ? *wait.age_ < locker.age
                     : locker.wait == nullptr || wait.ticket_ < locker.wait->ticket_;
  };
  const auto claims_key = [&](const Claim& claim) {
    return (is_exclusive || claim.is_write) && precedes_locker(*claim.wait);
  };
  const auto claims_slot = [&](const Claim& claim) {
    const std::optional<SlotRange>& slots = claim.wait->cleared_slots_;
    return slots && slots->first <= slot && slot <= slots->last && precedes_locker(*claim.wait);
  };
  return std::ranges::any_of(find_claims(key.hash), claims_key) ||
         std::ranges::any_of(find_claims(0), claims_slot);
}

}  // namespace keelkv::shard
