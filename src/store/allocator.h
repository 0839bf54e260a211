#pragma once

#include <deque>
#include <memory>
#include <vector>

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

  Allocator() = default;
  Allocator(const Allocator&) = delete;
  Allocator& operator=(const Allocator&) = delete;
  ~Allocator();

  Entry* create_entry(std::string_view name, std::string_view bytes, UnixMilliseconds deadline) {
    if (bytes.size() > kMaxInlineStringBytes) [[unlikely]] {
      return create_entry(name, adopt(std::make_unique<Value>(bytes)), deadline);
    }
    return count_entry(Entry::create_string(name, bytes, deadline));
  }

  Entry* create_entry(std::string_view name, Value& value, UnixMilliseconds deadline) {
    return count_entry(Entry::create_reference(name, value, deadline));
  }

  // Returns an entry with the string of `source`, or a reference to the same Value.
  Entry* share_entry(std::string_view name, const Entry& source, UnixMilliseconds deadline) {
    return source.is_inline() ? create_entry(name, source.get_string(), deadline)
                              : create_entry(name, *source.get_value(), deadline);
  }

  // The caller adds the first reference.
  Value& adopt(std::unique_ptr<Value> value) {
    memory_bytes_ += value->get_memory_bytes();
    return *value.release();
  }

  // Takes over the accounting of everything that `other` has created.
  void adopt_all(Allocator& other);

  void release(Entry* entry) {
    memory_bytes_ -= get_size_class(entry->get_size_bytes());
    if (!entry->is_inline()) release(*entry->get_value());
    Entry::destroy(entry);
  }

  void release(Value& value);
  // Frees the tables and their entries. count_tables() must have been called for them.
  void release(DetachedTables tables);

  // Adds (`sign` 1) or removes (-1) the cells of tables that are outside the Keyspace.
  void count_tables(const DetachedTables& tables, std::int64_t sign);
  void count_resize(std::size_t old_bytes, std::size_t new_bytes) {
    memory_bytes_ += new_bytes - old_bytes;
  }

  std::size_t get_pending_count() const { return values_.size() + tables_.size(); }
  void run_step();

  std::size_t get_memory_bytes() const { return memory_bytes_; }

 private:
  struct PendingValue {
    std::unique_ptr<Value> value;
    std::size_t memory_bytes = 0;
  };

  Entry* count_entry(Entry* entry) {
    memory_bytes_ += get_size_class(entry->get_size_bytes());
    return entry;
  }

  std::size_t release_next_segment();

  std::size_t memory_bytes_ = 0;
  std::deque<PendingValue> values_;
  std::deque<KeyTable> tables_;
  // The next segment of tables_.front().
  std::uint64_t table_position_ = 0;
};

}  // namespace keelkv::store
