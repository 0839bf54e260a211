// Lets a large hash count its expired fields, and list the others, without visiting the expired
// ones. Only hash_table.cc uses it. See journal/expiry.md.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstdint>

#include "store/types/incremental_table.h"

namespace keelkv::store {

// Counts a multiset of deadlines per millisecond, and per interval of about a second.
class DeadlineCounts {
 public:
  void add_count(std::int64_t deadline_ms, std::int64_t difference) {
    add_count(millisecond_counts_, deadline_ms, difference);
    add_count(interval_counts_, get_interval_start(deadline_ms), difference);
  }

  std::size_t count_before(std::int64_t time_ms) const {
    const std::int64_t interval_start = get_interval_start(time_ms);
    return sum_counts(interval_counts_, 0, interval_start) +
           sum_counts(millisecond_counts_, interval_start, time_ms);
  }

  std::size_t get_element_count() const {
    return millisecond_counts_.size() + interval_counts_.size();
  }

 private:
  using Counts = absl::btree_map<std::int64_t, std::int64_t>;

  static constexpr std::int64_t kIntervalMs = 1024;

  static std::int64_t get_interval_start(std::int64_t time_ms) {
    return time_ms - (time_ms % kIntervalMs);
  }

  static void add_count(Counts& counts, std::int64_t time_ms, std::int64_t difference) {
    const auto element = counts.try_emplace(time_ms).first;
    element->second += difference;
    if (element->second == 0) counts.erase(element);
  }

  static std::size_t sum_counts(const Counts& counts, std::int64_t first_ms, std::int64_t end_ms) {
    std::size_t sum = 0;
    for (auto element = counts.lower_bound(first_ms);
         element != counts.end() && element->first < end_ms; ++element) {
      sum += element->second;
    }
    return sum;
  }

  Counts millisecond_counts_;
  Counts interval_counts_;
};

template <typename Entry>
class FieldExpiryIndex {
 public:
  // `deadline_ms` is 0 for a persistent entry.
  void add_entry(const Entry* entry, std::int64_t deadline_ms) {
    if (deadline_ms == 0) {
      persistent_entries_.insert(entry);
    } else {
      deadline_counts_.add_count(deadline_ms, 1);
    }
  }

  void remove_entry(const Entry* entry, std::int64_t deadline_ms) {
    if (deadline_ms == 0) {
      persistent_entries_.erase(entry);
    } else {
      deadline_counts_.add_count(deadline_ms, -1);
    }
  }

  // Adds a few of the persistent entries that are older than the index. Every change of the hash
  // calls this, so the index is complete long before most fields can have a deadline.
  void continue_build(const IncrementalTable<Entry>& entries) {
    if (is_complete_) return;
    build_cursor_ = entries.scan(build_cursor_, kEntriesPerBuildStep, [this](const Entry* entry) {
      if (entry->get_field().deadline_ms == 0) persistent_entries_.insert(entry);
    });
    is_complete_ = build_cursor_ == 0;
  }

  // Returns whether get_persistent_entries() has every entry without a deadline.
  bool is_complete() const { return is_complete_; }
  const absl::btree_set<const Entry*>& get_persistent_entries() const {
    return persistent_entries_;
  }
  const DeadlineCounts& get_deadline_counts() const { return deadline_counts_; }

  std::size_t get_memory_bytes() const {
    return sizeof(*this) + (persistent_entries_.size() * kBytesPerEntry) +
           (deadline_counts_.get_element_count() * kBytesPerCount);
  }

 private:
  static constexpr std::size_t kEntriesPerBuildStep = 8;
  // These are the average sizes of elements in B-tree nodes that are partly full.
  static constexpr std::size_t kBytesPerEntry = 12;
  static constexpr std::size_t kBytesPerCount = 24;

  DeadlineCounts deadline_counts_;
  absl::btree_set<const Entry*> persistent_entries_;
  std::uint64_t build_cursor_ = 0;
  bool is_complete_ = false;
};

}  // namespace keelkv::store
