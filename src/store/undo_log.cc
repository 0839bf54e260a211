#include "store/undo_log.h"

#include <memory>

namespace keelkv::store {
namespace {

constexpr std::size_t kInitialCapacity = 64;
// Larger buffers are freed once a large transaction or a long backlog has committed.
constexpr std::size_t kMaxRetainedCapacity = 32 * 1024;
constexpr std::size_t kMaxRetainedInverseBytes = 1 * kMiB;
constexpr std::size_t kBucketsPerRecord = 2;
constexpr std::size_t kPrefetchDistance = 4;

}  // namespace

UndoLog::UndoLog() { resize(kInitialCapacity); }

// Makes the record the head of its chain, and unlinks the previous record of the same key.
void UndoLog::link(std::uint64_t sequence) {
  UndoRecord& record = get(sequence);
  std::uint64_t& head = buckets_[record.hash & bucket_mask_];
  record.previous_of_key = 0;
  for (std::uint64_t* link = &head; *link >= first_sequence_; link = &get(*link).next_in_bucket) {
    const UndoRecord& other = get(*link);
    if (other.hash == record.hash && other.table == record.table) {
      record.previous_of_key = std::exchange(*link, other.next_in_bucket);
      break;
    }
  }
  record.next_in_bucket = std::exchange(head, sequence);
}

UndoRecord& UndoLog::push(UndoRecord::Kind kind, Lsn lsn, const KeyLocation& location,
                          Entry* entry) {
  if (end_sequence_ - first_sequence_ > ring_mask_) [[unlikely]] {
    resize(2 * ring_.size());
  }
  prefetch_line(&get(end_sequence_ + kPrefetchDistance));
  // Copying a temporary would stall on its narrower stores, and so on the earlier cache misses.
  UndoRecord& record = *std::construct_at(&get(end_sequence_));
  record.lsn = lsn;
  record.hash = location.hash;
  record.entry = entry;
  record.inverse_end = buffer_offset_ + inverses_.get_size();
  record.table = location.table;
  record.kind = kind;
  if (kind == UndoRecord::Kind::kClearTables) [[unlikely]] {
    clear_lsns_.push_back(lsn);
  } else {
    link(end_sequence_);
  }
  ++end_sequence_;
  return record;
}

void UndoLog::update_entry_address(const KeyLocation& location, const Entry* old_entry,
                                   Entry* new_entry) {
  for (const UndoRecord* record = find_newest(location); record != nullptr;
       record = find_previous(*record)) {
    if (record->entry == old_entry) ring_[record - ring_.data()].entry = new_entry;
  }
}

void UndoLog::pop_oldest() {
  const UndoRecord& record = get_oldest();
  if (record.kind == UndoRecord::Kind::kClearTables) clear_lsns_.erase(clear_lsns_.begin());
  oldest_inverse_offset_ = record.inverse_end;
  ++first_sequence_;
}

void UndoLog::pop_newest() {
  const UndoRecord& record = get_newest();
  inverses_.truncate(get_inverse_begin(record) - buffer_offset_);
  --end_sequence_;
  if (record.kind == UndoRecord::Kind::kClearTables) {
    clear_lsns_.pop_back();
    return;
  }
  std::uint64_t* link = &buckets_[record.hash & bucket_mask_];
  *link = record.next_in_bucket;
  if (record.previous_of_key < first_sequence_) return;
  while (*link > record.previous_of_key) link = &get(*link).next_in_bucket;
  get(record.previous_of_key).next_in_bucket = std::exchange(*link, record.previous_of_key);
}

void UndoLog::compact() {
  const std::size_t unused_bytes = oldest_inverse_offset_ - buffer_offset_;
  if (unused_bytes == inverses_.get_size()) {
    inverses_.clear(kMaxRetainedInverseBytes);
    buffer_offset_ = oldest_inverse_offset_;
  } else if (unused_bytes > inverses_.get_size() / 2) {
    inverses_.erase_prefix(unused_bytes);
    buffer_offset_ = oldest_inverse_offset_;
  }
  if (ring_.size() > kMaxRetainedCapacity &&
      end_sequence_ - first_sequence_ < kMaxRetainedCapacity / 4) {
    resize(kMaxRetainedCapacity);
  }
}

void UndoLog::resize(std::size_t capacity) {
  const std::vector<UndoRecord> old_ring = std::exchange(ring_, std::vector<UndoRecord>(capacity));
  const std::size_t old_mask = std::exchange(ring_mask_, capacity - 1);
  buckets_ = std::vector<std::uint64_t>(capacity * kBucketsPerRecord);
  bucket_mask_ = buckets_.size() - 1;
  for (std::uint64_t sequence = first_sequence_; sequence < end_sequence_; ++sequence) {
    get(sequence) = old_ring[sequence & old_mask];
    if (get(sequence).kind != UndoRecord::Kind::kClearTables) link(sequence);
  }
}

std::size_t UndoLog::get_memory_bytes() const {
  return ring_.size() * sizeof(UndoRecord) + buckets_.size() * sizeof(std::uint64_t) +
         inverses_.get_size();
}

}  // namespace keelkv::store
