// Remembers which versions of each value were sent and acknowledged, which bounds what a
// linearizable read may return.
#pragma once

#include <cstdint>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"
#include "bench/dataset.h"

namespace keelkv::bench {

// The values of one item. The strings and leaderboard workloads have only the first, and the
// players and settlement workloads assign them to their own values.
enum class Field : std::uint8_t { kValue, kGold, kLoadout, kMatchCount, kMatchRecord, kScore };

enum class WriteKind : std::uint8_t {
  kNone,
  // Stores the next version.
  kStore,
  // Adds one to a counter.
  kIncrement,
  // Changes nothing that a read checks.
  kRefresh,
};

enum class Outcome : std::uint8_t { kAcknowledged, kNotExecuted, kUnknown };

struct ValueId {
  Item item = 0;
  Field field = Field::kValue;
};

// Each item is used by one thread at a time.
class Ledger {
 public:
  explicit Ledger(const DatasetOptions& options);

  bool is_write_pending(ValueId id) const { return entries_[get_index(id)].is_pending; }
  bool is_any_write_pending(Item item) const;
  void prefetch_item(Item item) const { __builtin_prefetch(&entries_[get_index({item})]); }

  // Returns the oldest version that a read sent now may return.
  Version get_min_version(ValueId id) const { return entries_[get_index(id)].confirmed_version; }

  // Returns the version to store. Precondition: !is_write_pending(id).
  Version begin_write(ValueId id, WriteKind kind);
  void finish_write(ValueId id, WriteKind kind, Outcome outcome);

  // These return whether a read, sent when get_min_version() was `min_version`, may have this
  // result.
  bool check_version(ValueId id, Version min_version, std::optional<Version> version);
  bool check_counter(ValueId id, Version min_version, std::optional<std::int64_t> count) const;

  // The file is tied to this build's memory layout and to the dataset's options.
  Status save(const std::string& path) const;
  Status load(const std::string& path);

 private:
  struct Entry {
    // This is the newest version that was acknowledged or read. For a counter, it is the
    // acknowledged count.
    Version confirmed_version = 0;
    Version sent_version : 31 = 0;
    Version is_pending : 1 = 0;
  };

  std::size_t get_index(ValueId id) const {
    return id.item * fields_per_item_ + (fields_per_item_ == 1 ? 0 : std::to_underlying(id.field));
  }

  const DatasetOptions options_;
  const std::size_t fields_per_item_;
  std::vector<Entry> entries_;
  std::mutex mutex_;
  // (entry index, version) of stores that may take effect at any later time. It is guarded by
  // mutex_.
  std::set<std::pair<std::uint64_t, Version>> unknown_stores_;
};

}  // namespace keelkv::bench
