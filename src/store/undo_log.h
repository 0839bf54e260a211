#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "base/types.h"
#include "store/effects.h"
#include "store/keyspace.h"

namespace keelkv::store {

// One uncommitted mutation, with what is needed to reverse it. Its entries stay allocated while it
// is in the log: an entry is freed only when the record that replaced it commits.
struct alignas(kCacheLineBytes) UndoRecord {
  enum class Kind : std::uint8_t { kReplaceEntry, kSetDeadline, kChangeValue, kClearTables };

  Lsn lsn = 0;
  std::uint64_t hash = 0;
  // This is the key's entry after the mutation. It is null after a deletion.
  Entry* entry = nullptr;
  union {
    // kReplaceEntry. It is null if the key was missing. It is owned by this record.
    Entry* old_entry = nullptr;
    // kSetDeadline.
    UnixMilliseconds old_deadline;
    // kChangeValue of a sorted set. It is NaN after a removal.
    double new_score;
    // kClearTables. It is owned by this record.
    DetachedTables* tables;
  };
  // These three are set by UndoLog::push().
  std::uint64_t inverse_end = 0;
  std::uint64_t previous_of_key = 0;
  std::uint64_t next_in_bucket = 0;
  TableId table = 0;
  Kind kind = Kind::kReplaceEntry;
  // The result of a fork or of a prepared part is ordered before records that may have committed
  // already, so the version that it replaces is not a part of the committed state.
  bool is_old_version_stale = false;
  // It is nonzero if `old_entry` is to be recycled, which then need not be read again.
  std::uint16_t recycled_size = 0;
  // See Transaction::mark_incidental().
  bool is_incidental = false;

  // Precondition: `kind` is not kClearTables.
  std::string_view get_name() const { return (entry != nullptr ? entry : old_entry)->get_name(); }
};

// Represents the uncommitted mutations in execution order, and an index from key to its newest
// mutation.
//
// Records are numbered by a sequence that starts at 1. The index is a set of hash chains through
// the records, in descending sequence. A link below the first sequence ends its chain, so a commit
// does not touch the index. Keys are identified by table and 64-bit hash.
class UndoLog {
 public:
  UndoLog();

  bool is_empty() const { return first_sequence_ == end_sequence_; }
  std::uint64_t get_end_sequence() const { return end_sequence_; }
  std::size_t get_size() const { return end_sequence_ - first_sequence_; }
  std::size_t get_inverse_bytes() const {
    return is_empty() ? 0 : get_newest().inverse_end - oldest_inverse_offset_;
  }
  const UndoRecord& get(std::uint64_t sequence) const { return ring_[sequence & ring_mask_]; }
  UndoRecord& get(std::uint64_t sequence) { return ring_[sequence & ring_mask_]; }
  const UndoRecord& get_oldest() const { return get(first_sequence_); }
  const UndoRecord& get_newest() const { return get(end_sequence_ - 1); }
  UndoRecord& get_newest() { return get(end_sequence_ - 1); }

  // Precondition: !is_empty().
  void prefetch_bucket(std::uint64_t hash) const { prefetch_line(&buckets_[hash & bucket_mask_]); }
  // Reads what prefetch_bucket() has loaded.
  void prefetch_chain(std::uint64_t hash) const {
    const std::uint64_t sequence = buckets_[hash & bucket_mask_];
    prefetch_line(&get(sequence >= first_sequence_ ? sequence : end_sequence_));
  }

  // Returns the newest mutation of the key, or null if the key is clean.
  const UndoRecord* find_newest(const KeyLocation& location) const {
    if (is_empty()) return nullptr;
    for (std::uint64_t sequence = buckets_[location.hash & bucket_mask_];
         sequence >= first_sequence_;) {
      const UndoRecord& record = get(sequence);
      if (record.hash == location.hash && record.table == location.table) return &record;
      sequence = record.next_in_bucket;
    }
    return nullptr;
  }

  // Returns the uncommitted mutation of the same key before `record`, or null.
  const UndoRecord* find_previous(const UndoRecord& record) const {
    return record.previous_of_key >= first_sequence_ ? &get(record.previous_of_key) : nullptr;
  }

  // Call this after `new_entry` has replaced the key's entry without a change of its contents.
  void update_entry_address(const KeyLocation& location, const Entry* old_entry, Entry* new_entry);

  // Returns the LSN of the newest uncommitted kClearTables record, or 0.
  Lsn get_clear_lsn() const { return clear_lsns_.empty() ? Lsn() : clear_lsns_.back(); }

  // What is written here before push() becomes the inverse of the pushed record.
  EffectWriter& get_inverse_writer() { return inverses_; }
  std::string_view get_inverse(const UndoRecord& record) const {
    const std::uint64_t begin = get_inverse_begin(record);
    return {inverses_.get_bytes().data() + (begin - buffer_offset_), record.inverse_end - begin};
  }

  // Returns the new record, for the caller to set the fields that depend on `kind`.
  UndoRecord& push(UndoRecord::Kind kind, Lsn lsn, const KeyLocation& location, Entry* entry);
  void pop_oldest();
  void pop_newest();
  // Frees the space of popped records once it dominates.
  void compact();

  std::size_t get_memory_bytes() const;
  // Returns how much the next push() will allocate.
  std::size_t get_growth_bytes() const {
    return get_size() > ring_mask_ ? 2 * (get_memory_bytes() - inverses_.get_size()) : 0;
  }

 private:
  std::uint64_t get_inverse_begin(const UndoRecord& record) const {
    return &record == &get_oldest() ? oldest_inverse_offset_
                                    : get(&record - ring_.data() - 1).inverse_end;
  }
  void link(std::uint64_t sequence);
  void resize(std::size_t capacity);

  std::uint64_t first_sequence_ = 1;
  std::uint64_t end_sequence_ = 1;
  std::size_t ring_mask_ = 0;
  std::size_t bucket_mask_ = 0;
  std::vector<UndoRecord> ring_;
  std::vector<std::uint64_t> buckets_;

  EffectWriter inverses_;
  // Offsets count from the first byte ever written. These are of the first byte in `inverses_` and
  // of the oldest record's inverse.
  std::uint64_t buffer_offset_ = 0;
  std::uint64_t oldest_inverse_offset_ = 0;

  std::vector<Lsn> clear_lsns_;
};

}  // namespace keelkv::store
