// What a transaction does about deadlines. It deletes a bounded number of expired keys and fields,
// hides the others behind the logged watermark, and waits if its time bounds leave a deadline open.
// See journal/expiry.md.
#include "base/bytes.h"
#include "base/injection.h"
#include "base/threshold.h"
#include "store/database_state.h"
#include "store/transaction.h"

namespace keelkv::store {
namespace {

// The number of hash fields and scanned keys that one request deletes.
constexpr Threshold kMaxInlineDeletionCount{"inline_deletions", 64, 0, 4};
// The number of hash fields that one call of expire_keys() deletes.
constexpr Threshold kMaxExpiredFieldCount{"expired_fields_per_step", 256, 1, 8};

// Returns the deadline of the key, or that of its last field if that is earlier, or kNeverMs.
UnixMilliseconds get_final_deadline(const Entry& entry) {
  const UnixMilliseconds deadline = entry.has_deadline() ? entry.get_deadline() : kNeverMs;
  if (entry.get_type() != ValueType::kHash) return deadline;
  return std::min(deadline,
                  entry.get_value()->get_if<Hash>()->find_final_deadline().value_or(kNeverMs));
}

bool has_deadline_in_range(const Hash& hash, UnixMilliseconds first_ms, UnixMilliseconds end_ms) {
  const std::optional<HashField> field = hash.find_earliest_deadline(first_ms);
  return field && field->deadline_ms < end_ms;
}

}  // namespace

void Transaction::reset_time(UnixMilliseconds now_ms, const TimeBounds* bounds) {
  const UnixMilliseconds watermark = state_.expiry_watermark;
  options_.now_ms = std::max(now_ms, watermark);
  time_ = bounds != nullptr ? *bounds : TimeBounds{now_ms, now_ms};
  // Only the log tells a replica that the primary has not extended a deadline.
  time_.passed_before_ms = is_read_only() ? watermark : std::max(time_.passed_before_ms, watermark);
  time_.future_from_ms = std::max(time_.future_from_ms, time_.passed_before_ms);
  is_migrating_ = state_.migrating_slots.has_served_slot();
  if (is_migrating_ && !reach_injection_point("bug_expire_during_migration")) [[unlikely]] {
    time_ = {};
  }
  inline_deletion_count_ = 0;
  has_provisional_lifetime_ = false;
  wait_reason_ = WaitReason::kNone;
}

UnixMilliseconds Transaction::get_lifetime_start(std::int64_t lifetime_ms) {
  if (lifetime_ms <= 0 && time_.passed_before_ms > 0) return time_.passed_before_ms;
  if (lifetime_ms < time_.min_lifetime_ms) wait_reason_ = WaitReason::kTime;
  has_provisional_lifetime_ = time_.min_lifetime_ms > 0 && !must_wait();
  return get_now_ms();
}

void Transaction::track_deadline(const Key& key, std::optional<std::string_view> field,
                                 UnixMilliseconds deadline) {
  if (deadline == kNoDeadline) return;
  state_.provisional_deadlines.add_deadline(key.location_, field, deadline, time_.clock_offset_ms);
}

void Transaction::track_inherited_deadline(const Key& key) {
  if (is_replaying_ || key.get_deadline() == kNoDeadline) return;
  state_.provisional_deadlines.add_deadline(key.location_, std::nullopt, key.get_deadline(),
                                            ProvisionalDeadlines::kInherited);
}

ProvisionalDeadlines& Transaction::get_provisional_deadlines() {
  return state_.provisional_deadlines;
}

void Transaction::extend_deadline(const DeadlineExtension& extension) {
  static_assert(kFirstTokenTable == kSlotCount);
  if (!state_.keyspace.get_served_slots()[extension.table % kSlotCount]) return;
  has_provisional_lifetime_ = true;  // A further sample may reveal more missed time.
  Key key = open(locate_key(extension.table, extension.name));
  if (!extension.field) {
    if (key.get_deadline() == extension.old_deadline) set_deadline(key, extension.new_deadline);
  } else if (!key.has_other_type(ValueType::kHash)) {
    const std::optional<HashField> field = key.get_live_fields().find_field(*extension.field);
    if (field && field->deadline_ms == extension.old_deadline) {
      set_field_deadline(key, *extension.field, extension.new_deadline);
    }
  }
}

bool Transaction::has_reached(UnixMilliseconds deadline) {
  if (deadline <= time_.passed_before_ms) return true;
  if (deadline <= time_.future_from_ms) wait_reason_ = WaitReason::kTime;
  return false;
}

// Returns false if the transaction cannot write, or will be undone anyway.
bool Transaction::prepare_expiry_write() {
  switch_to_latest();
  return !is_read_only() && !state_.is_fork && !must_retry_ && !must_wait();
}

// Handles a key that is opened by name and has a deadline, or a field with one, that is not known
// to be in the future.
void Transaction::apply_deadlines(Key& key) {
  const UnixMilliseconds final_deadline = get_final_deadline(*key.entry_);
  // The origin of a fork has deleted or hidden what had expired in the shared keys. It cannot do so
  // for a value that the fork has written, and the fork cannot raise the watermark, so it deletes.
  const bool is_written_by_fork = state_.is_fork &&
                                  state_.undo_log.find_newest(key.location_) != nullptr &&
                                  !reach_injection_point("bug_keep_expired_data_in_fork");
  if (final_deadline < time_.passed_before_ms) {
    if (is_written_by_fork || prepare_expiry_write()) delete_expired_key(key);
    if (is_read_only()) {
      key.entry_ = nullptr;
      key.hidden_before_ms_ = time_.passed_before_ms;
    }
    return;
  }
  const Hash* hash = key.get_hash();
  if (final_deadline < time_.future_from_ms ||
      has_deadline_in_range(*hash, time_.passed_before_ms, time_.future_from_ms)) {
    wait_reason_ = WaitReason::kTime;
    return;
  }
  const std::size_t field_count = hash->count_deadlines_before(time_.passed_before_ms);
  if (is_written_by_fork || try_reserve_inline_deletions(field_count)) {
    delete_expired_fields(key, field_count);
  } else {
    rely_on_watermark(
        has_deadline_in_range(*hash, state_.expiry_watermark, time_.passed_before_ms));
    key.hidden_before_ms_ = time_.passed_before_ms;
  }
}

void Transaction::append_live_keys(std::span<Entry* const> entries, std::vector<ScannedKey>& keys) {
  UnixMilliseconds latest_hidden_deadline = kNoDeadline;
  for (const Entry* entry : entries) {
    const UnixMilliseconds deadline = get_final_deadline(*entry);
    if (deadline >= time_.passed_before_ms) {
      keys.push_back({entry->get_name(), entry->get_type()});
      if (deadline < time_.future_from_ms) wait_reason_ = WaitReason::kTime;
    } else if (try_reserve_inline_deletions(1)) {
      Key key = find(locate_key(entry->get_name()));
      delete_expired_key(key);
    } else {
      latest_hidden_deadline = std::max(latest_hidden_deadline, deadline);
    }
  }
  state_.scanned_key_count += entries.size();
  if (latest_hidden_deadline != kNoDeadline) {
    rely_on_watermark(latest_hidden_deadline >= state_.expiry_watermark);
  }
}

bool Transaction::try_reserve_inline_deletions(std::size_t count) {
  if (inline_deletion_count_ + count > kMaxInlineDeletionCount.get() || !prepare_expiry_write()) {
    return false;
  }
  inline_deletion_count_ += count;
  return true;
}

// A reply that omits something expired must wait until a watermark above its deadline commits.
// Otherwise a successor whose time is earlier could show it again.
void Transaction::rely_on_watermark(bool must_raise) {
  if (is_read_only() || reach_injection_point("bug_hide_without_watermark")) return;
  open_metadata(kExpiryWatermarkName);
  if (must_raise && prepare_expiry_write()) set_expiry_watermark(time_.passed_before_ms);
}

void Transaction::set_expiry_watermark(UnixMilliseconds watermark) {
  std::string bytes;
  ByteWriter(bytes).write_varint(watermark);
  Key key = open_metadata(kExpiryWatermarkName);
  set_string(key, bytes);
}

void Transaction::count_expirations(std::size_t key_count, std::size_t field_count) {
  state_.expired_key_count += key_count;
  state_.expired_field_count += field_count;
}

// Deletes a key whose own deadline, or the deadline of whose last field, has passed.
void Transaction::delete_expired_key(Key& key) {
  const bool has_own_deadline_passed =
      key.entry_->has_deadline() && key.get_deadline() < time_.passed_before_ms;
  const std::size_t field_count = has_own_deadline_passed ? 0 : key.get_hash()->size();
  delete_key(key);
  if (key.location_.table >= kSlotCount) return;
  count_expirations(has_own_deadline_passed ? 1 : 0, field_count);
  if (state_.observer == nullptr) return;
  if (has_own_deadline_passed) {
    state_.observer->on_key_expired(key.get_name());
  } else {
    state_.observer->on_hash_fields_expired(key.get_name(), /*is_key_deleted=*/true);
  }
}

// Returns the number of deleted fields. Precondition: some field of `key` has not expired.
std::size_t Transaction::delete_expired_fields(Key& key, std::size_t max_field_count) {
  std::size_t field_count = 0;
  for (; field_count < max_field_count; ++field_count) {
    const std::optional<HashField> field = key.get_hash()->find_earliest_deadline();
    if (!field || field->deadline_ms >= time_.passed_before_ms) break;
    delete_field(key, field->name);
  }
  count_expirations(0, field_count);
  if (field_count > 0 && state_.observer != nullptr) {
    state_.observer->on_hash_fields_expired(key.get_name(), /*is_key_deleted=*/false);
  }
  return field_count;
}

bool Transaction::expire_keys() {
  const UnixMilliseconds passed_before_ms = time_.passed_before_ms;
  Keyspace& keyspace = state_.keyspace;
  std::vector<std::string>& unfinished_names = state_.partly_expired_hash_names;
  std::size_t field_budget = kMaxExpiredFieldCount.get();
  const auto expire_key = [&](Key key) {
    if (state_.key_locks.is_locked(key.location_))
      return keyspace.register_deadline(key.location_, *key.entry_);
    if (get_final_deadline(*key.entry_) < passed_before_ms) return delete_expired_key(key);
    if (key.get_type() != ValueType::kHash) return;
    field_budget -= delete_expired_fields(key, field_budget);
    keyspace.register_deadline(key.location_, *key.entry_);
    if (get_earliest_deadline(*key.entry_) < passed_before_ms) {
      unfinished_names.emplace_back(key.get_name());
    }
  };

  bool has_more = true;
  if (unfinished_names.empty()) {
    std::vector<Keyspace::ExpiredEntry> expired;
    has_more = keyspace.sweep(passed_before_ms, expired);
    for (const auto& [table, entry] : expired)
      expire_key(find(locate_key(table, entry->get_name())));
  } else {
    // The sweep would return to such a hash only after a whole cycle.
    const std::string name = std::move(unfinished_names.back());
    unfinished_names.pop_back();
    const Key key = find(locate_key(name));
    if (key.exists() && keyspace.get_served_slots()[key.location_.table]) expire_key(key);
  }

  // Replicas wait for the watermark before they answer for a key that the sweep has yet to reach.
  const Keyspace::KeyCounts counts = keyspace.get_counts();
  const bool may_have_backlog = counts.deadline_count + counts.field_deadline_count > 0 &&
                                keyspace.may_have_expired_keys(passed_before_ms);
  if (passed_before_ms > state_.expiry_watermark && (may_have_backlog || get_effects_bytes() > 0)) {
    set_expiry_watermark(passed_before_ms);
  }
  return has_more || !unfinished_names.empty();
}

// Continues the search of find_random_key() when its random samples had only expired keys.
void Transaction::find_keys_among_expired(std::vector<ScannedKey>& keys) {
  constexpr std::size_t kMaxScannedCount = 8192;
  const Keyspace& keyspace = state_.keyspace;
  const Keyspace::KeyCounts counts = keyspace.get_counts();
  if (counts.deadline_count == counts.key_count &&
      keyspace.get_latest_deadline() < time_.passed_before_ms) {
    return rely_on_watermark(keyspace.get_latest_deadline() >= state_.expiry_watermark);
  }
  for (std::size_t slot = 0; (slot = keyspace.find_served_slot(slot, kSlotCount)) < kSlotCount;
       ++slot) {
    const Table& table = *keyspace.find_table(slot);
    if (table.keys.get_size() <= table.deadline_count + table.field_deadline_count) continue;
    scan_keys(0, kMaxScannedCount, keys, static_cast<Slot>(slot));
    break;
  }
  if (!keys.empty()) return;
  const bool is_scan_complete = scan_keys(0, kMaxScannedCount, keys) == 0;
  if (keys.empty() && !is_scan_complete) wait_reason_ = WaitReason::kDeletion;
}

}  // namespace keelkv::store
