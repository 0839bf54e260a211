#pragma once

#include <algorithm>
#include <array>
#include <deque>
#include <memory>
#include <vector>

#include "store/compression/compressed_value.h"
#include "store/keyspace.h"
#include "store/types/memory.h"
#include "store/value.h"

namespace keelkv::store {

// Creates and frees the entries and values of one Database and counts their memory. Large values
// and whole tables are freed in steps.
class Allocator {
 public:
  // A longer string gets a Value, which caches its digest and can be copied to a snapshot in steps.
  static constexpr std::size_t kMaxInlineStringBytes = 4096;

  struct CompressionTotals {
    std::size_t entry_count = 0;
    std::size_t memory_bytes = 0;
    std::size_t logical_bytes = 0;
    std::size_t uncompressed_bytes = 0;
  };

  Allocator() = default;
  Allocator(const Allocator&) = delete;
  Allocator& operator=(const Allocator&) = delete;
  ~Allocator();

  Entry* create_entry(std::string_view name, std::string_view bytes, UnixMilliseconds deadline) {
    if (bytes.size() > kMaxInlineStringBytes) [[unlikely]] {
      return create_entry(name, adopt(std::make_unique<Value>(bytes)), deadline);
    }
    return Entry::construct(allocate(Entry::compute_size(name, bytes, deadline)), name, bytes,
                            deadline);
  }

  Entry* create_entry(std::string_view name, Value& value, UnixMilliseconds deadline) {
    return Entry::construct(allocate(Entry::compute_size(name, value, deadline)), name, value,
                            deadline);
  }

  Entry* create_compressed_entry(std::string_view name, const CompressedValue& value,
                                 UnixMilliseconds deadline);

  // Returns an entry with the string of `source`, or a reference to the same Value.
  Entry* share_entry(std::string_view name, const Entry& source, UnixMilliseconds deadline) {
    if (source.is_compressed()) [[unlikely]] {
      return create_compressed_entry(name, CompressedValue::from_entry(source), deadline);
    }
    return source.is_inline() ? create_entry(name, source.get_string(), deadline)
                              : create_entry(name, *source.get_value(), deadline);
  }

  // Returns an entry with the deadline of `source`, and with its string or Value::share().
  Entry* copy_entry(std::string_view name, const Entry& source, Value::SharingPurpose purpose) {
    if (source.is_inline()) return share_entry(name, source, source.get_deadline());
    return create_entry(name, adopt(source.get_value()->share(purpose)), source.get_deadline());
  }

  // The caller adds the first reference.
  Value& adopt(std::unique_ptr<Value> value) {
    memory_bytes_ += value->get_memory_bytes();
    return *value.release();
  }

  // Takes over the accounting of everything that `other` has created.
  void adopt_all(Allocator& other);

  void release(Entry* entry) {
    const std::size_t size = get_size_class(entry->get_size_bytes());
    memory_bytes_ -= size;
    if (!entry->is_inline()) release(*entry->get_value());
    if (entry->is_compressed()) [[unlikely]] {
      forget_compressed_entry(*entry);
    }
    free_bytes(entry, size);
  }

  // Returns the argument for recycle(), or 0 if `entry` can only be released.
  static std::uint16_t get_recycled_size(const Entry& entry) {
    const std::size_t size = get_size_class(entry.get_size_bytes());
    return entry.is_inline() && !entry.is_compressed() && size <= kMaxRecycledEntryBytes ? size : 0;
  }

  // Works like release(), for an overwritten entry, but keeps the memory for the next entry of that
  // size. A commit frees thousands of scattered entries at once, which overflows jemalloc's thread
  // cache.
  void recycle(Entry* entry, std::size_t size) {
    if (free_list_bytes_ >= kMaxFreeListBytes) return release(entry);
    memory_bytes_ -= size;
    free_list_bytes_ += size;
    free_lists_[size / kFreeListStepBytes].push_back(reinterpret_cast<char*>(entry));
  }

  std::size_t get_recycled_bytes() const { return free_list_bytes_; }
  // Frees one entry that recycle() has kept. Returns its size, or 0 if there is none.
  std::size_t free_recycled_entry();

  void release(Value& value);
  // Frees the tables and their entries. count_tables() must have been called for them.
  void release(DetachedTables tables);

  // Adds (`sign` 1) or removes (-1) the cells of tables that are outside the Keyspace.
  void count_tables(const DetachedTables& tables, std::int64_t sign);
  void count_resize(std::size_t old_bytes, std::size_t new_bytes) {
    memory_bytes_ += new_bytes - old_bytes;
  }

  const CompressionTotals& get_compression_totals() const { return compression_totals_; }
  std::size_t get_pending_count() const { return values_.size() + tables_.size(); }
  void run_step();

  // Counts the common base of a value's two versions once, until either is freed. Returns false if
  // they have none.
  bool discount_common_base(const Value& old_version, const Value& new_version);

  std::size_t get_memory_bytes() const {
    return memory_bytes_ - std::min(discounted_bytes_, memory_bytes_);
  }

 private:
  struct PendingValue {
    std::unique_ptr<Value> value;
    std::size_t memory_bytes = 0;
  };

  struct CommonBase {
    const Value* old_version = nullptr;
    const Value* new_version = nullptr;
    std::size_t memory_bytes = 0;
  };

  static constexpr std::size_t kMaxRecycledEntryBytes = 1024;
  static constexpr std::size_t kFreeListStepBytes = 16;
  // Recycling would hide a use after free from the sanitizers, which replace jemalloc.
  static constexpr std::size_t kMaxFreeListBytes = KEELKV_USE_JEMALLOC ? 4 * kMiB : 0;
  static constexpr std::size_t kPrefetchCount = 16;

  char* allocate(std::size_t size) {
    size = get_size_class(size);
    memory_bytes_ += size;
    if (size > kMaxRecycledEntryBytes || free_lists_[size / kFreeListStepBytes].empty()) {
      return allocate_bytes(size);
    }
    std::vector<char*>& free_list = free_lists_[size / kFreeListStepBytes];
    // A prefetch that misses the TLB stalls, so only those issued together overlap.
    if (free_list.size() % kPrefetchCount == 0) {
      for (const char* next : std::span(free_list).last(kPrefetchCount)) {
        prefetch_bytes(next, std::min(size, 2 * kCacheLineBytes));
      }
    }
    char* memory = free_list.back();
    free_list.pop_back();
    free_list_bytes_ -= size;
    return memory;
  }

  void empty_free_lists();
  void count_freed_value(const PendingValue& freed);
  void forget_compressed_entry(const Entry& entry);

  std::size_t release_next_segment();

  std::size_t memory_bytes_ = 0;
  std::size_t discounted_bytes_ = 0;
  std::size_t free_list_bytes_ = 0;
  // It is indexed by size / kFreeListStepBytes. Index 0 is the 8-byte class.
  std::array<std::vector<char*>, kMaxRecycledEntryBytes / kFreeListStepBytes + 1> free_lists_;
  CompressionTotals compression_totals_;
  std::deque<PendingValue> values_;
  std::deque<KeyTable> tables_;
  std::vector<CommonBase> common_bases_;
};

}  // namespace keelkv::store
