#include "store/key_expirer.h"

#include "base/bytes.h"
#include "base/injection.h"
#include "base/threshold.h"
#include "store/database_state.h"

namespace keelkv::store {
namespace {

// The number of hash fields and scanned keys that one request deletes.
constexpr Threshold kMaxInlineDeletionCount{"inline_deletions", 64, 0, 4};
// This is the number of hash fields that one call of expire_keys() deletes.
constexpr Threshold kMaxExpiredFieldCount{"expired_fields_per_step", 256, 1, 8};
// A deletion logs a name. A request deletes at most this much of names that it did not ask for, and
// a call of expire_keys() ends once it has logged this much.
constexpr std::size_t kMaxDeletedNameBytes = 128 * kKiB;

bool has_deadline_in_range(const Hash& hash, UnixMilliseconds first_ms, UnixMilliseconds end_ms) {
  const std::optional<HashField> field = hash.find_earliest_deadline(first_ms);
  return field && field->deadline_ms < end_ms;
}

}  // namespace

UnixMilliseconds get_final_deadline(const Entry& entry) {
  const UnixMilliseconds deadline = entry.has_deadline() ? entry.get_deadline() : kNeverMs;
  if (entry.get_type() != ValueType::kHash) return deadline;
  if (entry.is_compressed()) {
    const UnixMilliseconds field_deadline = BlockHeader::from_entry(entry).final_field_deadline;
    return field_deadline == kNoDeadline ? deadline : std::min(deadline, field_deadline);
  }
  return std::min(deadline,
                  entry.get_value()->get_if<Hash>()->find_final_deadline().value_or(kNeverMs));
}

ProvisionalDeadlines& KeyExpirer::get_provisional_deadlines() {
  return state_.provisional_deadlines;
}

void KeyExpirer::extend_deadline(const DeadlineExtension& extension) {
  static_assert(kFirstTokenTable == kSlotCount);
  if (!state_.keyspace.get_served_slots()[extension.table % kSlotCount]) return;
  transaction_.has_provisional_lifetime_ = true;  // A further sample may reveal more missed time.
  Key key = transaction_.open(locate_key(extension.table, extension.name));
  if (!extension.field) {
    if (key.get_deadline() == extension.old_deadline)
      transaction_.set_deadline(key, extension.new_deadline);
  } else if (!key.has_other_type(ValueType::kHash)) {
    const std::optional<HashField> field = key.get_live_fields().find_field(*extension.field);
    if (field && field->deadline_ms == extension.old_deadline) {
      transaction_.set_field_deadline(key, *extension.field, extension.new_deadline);
    }
  }
  // A locked key does not expire, and the release of its lock may only then set the deadline.
  if (transaction_.must_wait()) state_.provisional_deadlines.postpone_extension(extension);
}

void KeyExpirer::wait_for_final_deadlines(std::string_view name) {
  const bool lacks_fresh_sample = time_.min_lifetime_ms > 0;
  if (!transaction_.must_wait() && (lacks_fresh_sample || state_.provisional_deadlines.may_extend(
                                                              name, time_.clock_offset_ms))) {
    transaction_.wait_reason_ = WaitReason::kTime;
  }
}

// Returns false if the transaction cannot write, or will be undone anyway.
bool KeyExpirer::prepare_expiry_write() {
  transaction_.switch_to_latest();
  return !transaction_.is_read_only() && !state_.is_fork && !transaction_.must_retry_ &&
         !transaction_.must_wait();
}

// Handles a key that is opened by name and has a deadline, or a field with one, that is not known
// to be in the future.
void KeyExpirer::apply_deadlines(Key& key) {
  // The owner of an imported key has judged its deadlines, and keeps it until it is unlocked. Only
  // the request itself can have written an earlier one.
  if (get_earliest_deadline(*key.entry_) >= state_.earliest_imported_deadline &&
      state_.is_foreign(key.location_.table)) {
    return;
  }
  const UnixMilliseconds final_deadline = get_final_deadline(*key.entry_);
  // The origin of a fork has deleted or hidden what had expired in the shared keys. It cannot do so
  // for a value that the fork has written, and the fork cannot raise the watermark, so it deletes.
  const bool is_written_by_fork = state_.is_fork &&
                                  state_.undo_log.find_newest(key.location_) != nullptr &&
                                  !reach_injection_point("bug_keep_expired_data_in_fork");
  if (final_deadline < time_.passed_before_ms) {
    transaction_.record_passed_deadline(final_deadline);
    if (is_written_by_fork || prepare_expiry_write()) delete_expired_key(key);
    if (transaction_.is_read_only()) {
      key.entry_ = nullptr;
      key.hidden_before_ms_ = time_.passed_before_ms;
    }
    return;
  }
  transaction_.expand_value(key);
  const Hash* hash = key.get_hash();
  if (final_deadline < time_.future_from_ms ||
      has_deadline_in_range(*hash, time_.passed_before_ms, time_.future_from_ms)) {
    transaction_.wait_reason_ = WaitReason::kTime;
    return;
  }
  const std::size_t field_count = hash->count_deadlines_before(time_.passed_before_ms);
  if (is_written_by_fork || try_reserve_inline_deletions(field_count, key.get_name().size())) {
    delete_expired_fields(key, [&](const HashField& field) {
      return is_written_by_fork || try_reserve_inline_deletions(0, field.name.size());
    });
    hash = key.get_hash();
    if (!has_deadline_in_range(*hash, 1, time_.passed_before_ms)) return;
  }
  rely_on_watermark(has_deadline_in_range(*hash, state_.expiry_watermark, time_.passed_before_ms));
  key.hidden_before_ms_ = time_.passed_before_ms;
}

bool KeyExpirer::try_reserve_inline_deletions(std::size_t count, std::size_t name_bytes) {
  if (transaction_.inline_deletion_count_ + count > kMaxInlineDeletionCount.get() ||
      transaction_.inline_deletion_bytes_ + name_bytes > kMaxDeletedNameBytes ||
      !prepare_expiry_write()) {
    return false;
  }
  transaction_.inline_deletion_count_ += count;
  transaction_.inline_deletion_bytes_ += name_bytes;
  return true;
}

// A reply that omits something expired must wait until a watermark above its deadline commits.
// Otherwise a successor whose time is earlier could show it again.
void KeyExpirer::rely_on_watermark(bool must_raise) {
  if (transaction_.is_read_only() || reach_injection_point("bug_hide_without_watermark")) return;
  transaction_.open_metadata(kExpiryWatermarkName);
  const Transaction::Savepoint savepoint = transaction_.get_savepoint();
  if (must_raise && prepare_expiry_write()) set_expiry_watermark(time_.passed_before_ms);
  transaction_.mark_incidental(savepoint);
}

void KeyExpirer::log_passed_deadlines() {
  if (transaction_.get_effects_bytes() > 0 &&
      transaction_.latest_passed_deadline_ >= state_.expiry_watermark &&
      time_.passed_before_ms > state_.expiry_watermark) {
    rely_on_watermark(/*must_raise=*/true);
  }
}

void KeyExpirer::set_expiry_watermark(UnixMilliseconds watermark) {
  std::string bytes;
  ByteWriter(bytes).write_varint(watermark);
  Key key = transaction_.open_metadata(kExpiryWatermarkName);
  transaction_.set_string(key, bytes);
}

// Deletes a key whose own deadline, or the deadline of whose last field, has passed.
void KeyExpirer::delete_expired_key(Key& key) {
  const bool has_own_deadline_passed =
      key.entry_->has_deadline() && key.get_deadline() < time_.passed_before_ms;
  if (!has_own_deadline_passed) transaction_.expand_value(key);
  const std::size_t field_count = has_own_deadline_passed ? 0 : key.get_hash()->size();
  const Transaction::Savepoint savepoint = transaction_.get_savepoint();
  transaction_.delete_key(key);
  transaction_.mark_incidental(savepoint);
  if (key.location_.table >= kSlotCount) return;
  transaction_.count_expirations(has_own_deadline_passed ? 1 : 0, field_count);
  if (state_.observer == nullptr) return;
  if (has_own_deadline_passed) {
    state_.observer->on_key_expired(key.get_name());
  } else {
    state_.observer->on_hash_fields_expired(key.get_name(), /*is_key_deleted=*/true);
  }
}

// Precondition: some field of `key` has not expired.
void KeyExpirer::delete_expired_fields(Key& key,
                                       absl::FunctionRef<bool(const HashField&)> may_delete) {
  const Transaction::Savepoint savepoint = transaction_.get_savepoint();
  std::size_t field_count = 0;
  for (;; ++field_count) {
    const std::optional<HashField> field = key.get_hash()->find_earliest_deadline();
    if (!field || field->deadline_ms >= time_.passed_before_ms || !may_delete(*field)) break;
    transaction_.record_passed_deadline(field->deadline_ms);
    transaction_.delete_field(key, field->name);
  }
  transaction_.mark_incidental(savepoint);
  transaction_.count_expirations(0, field_count);
  if (field_count > 0 && state_.observer != nullptr) {
    state_.observer->on_hash_fields_expired(key.get_name(), /*is_key_deleted=*/false);
  }
}

bool KeyExpirer::expire_keys(bool is_log_full) {
  const UnixMilliseconds passed_before_ms = time_.passed_before_ms;
  Keyspace& keyspace = state_.keyspace;
  std::vector<std::string>& unfinished_names = state_.partly_expired_hash_names;
  std::size_t field_budget = kMaxExpiredFieldCount.get();
  bool has_skipped_deletion = false;
  const auto may_delete = [&](std::size_t removed_bytes, std::size_t name_bytes) {
    const bool is_allowed = transaction_.get_effects_bytes() < kMaxDeletedNameBytes &&
                            (!is_log_full || frees_disk_space(removed_bytes, name_bytes));
    has_skipped_deletion |= !is_allowed;
    return is_allowed;
  };
  const auto expire_key = [&](Key key) {
    if (state_.key_locks.is_locked(key.location_))
      return keyspace.register_deadline(key.location_, *key.entry_);
    // Compressed hashes are expanded by later calls, one at a time.
    const bool has_fields = key.get_type() == ValueType::kHash && !key.entry_->is_compressed();
    if ((key.entry_->has_deadline() && key.get_deadline() < passed_before_ms) ||
        (has_fields && get_final_deadline(*key.entry_) < passed_before_ms)) {
      return may_delete(get_entry_memory_bytes(*key.entry_), key.get_name().size())
                 ? delete_expired_key(key)
                 : keyspace.register_deadline(key.location_, *key.entry_);
    }
    if (key.get_type() != ValueType::kHash) return;
    if (has_fields) {
      delete_expired_fields(key, [&](const HashField& field) {
        if (field_budget == 0 || !may_delete(field.name.size() + field.value.size(),
                                             key.get_name().size() + field.name.size())) {
          return false;
        }
        --field_budget;
        return true;
      });
    }
    keyspace.register_deadline(key.location_, *key.entry_);
    // On a full log, the hash would keep the sweep from the keys that it can delete.
    if (get_earliest_deadline(*key.entry_) < passed_before_ms && !is_log_full) {
      unfinished_names.emplace_back(key.get_name());
    }
  };

  bool has_more = true;
  if (unfinished_names.empty()) {
    std::vector<Keyspace::ExpiredEntry> expired;
    has_more = keyspace.sweep(passed_before_ms, expired);
    for (const auto& [table, entry] : expired)
      expire_key(transaction_.find_without_value(locate_key(table, entry->get_name())));
  } else if (state_.key_expander.is_backlog_full(/*is_pipelined=*/true)) {
    return false;
  } else {
    // The sweep would return to such a hash only after a whole cycle.
    const std::string name = std::move(unfinished_names.back());
    unfinished_names.pop_back();
    const Key key = transaction_.find(locate_key(name));
    if (key.exists() && keyspace.get_served_slots()[key.location_.table]) expire_key(key);
  }

  // Replicas wait for the watermark before they answer for a key that the sweep has yet to reach.
  const Keyspace::KeyCounts counts = keyspace.get_counts();
  const bool may_have_backlog = counts.deadline_count + counts.field_deadline_count > 0 &&
                                keyspace.may_have_expired_keys(passed_before_ms);
  const bool has_deleted = transaction_.get_effects_bytes() > 0;
  if (passed_before_ms > state_.expiry_watermark && (may_have_backlog || has_deleted))
    set_expiry_watermark(passed_before_ms);
  if (is_log_full) return has_more && has_deleted;
  // The sweep would circle a locked key whose deadline has passed.
  has_more &= has_deleted || state_.key_locks.is_empty();
  return has_more || has_skipped_deletion || !unfinished_names.empty() ||
         keyspace.may_have_expired_keys(std::min(state_.awaited_sweep_ms, passed_before_ms));
}

}  // namespace keelkv::store
