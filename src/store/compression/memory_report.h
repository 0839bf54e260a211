#pragma once

#include <map>
#include <string>
#include <vector>

#include "store/keyspace.h"

namespace keelkv::store {

struct PatternUsage {
  std::string pattern;
  double key_count = 0;
  double compressed_key_count = 0;
  // The names and the serialized values. A value that is too large to compress counts with its
  // memory.
  double logical_bytes = 0;
  double memory_bytes = 0;
};

// Sums the memory of clients' keys by derive_key_pattern().
class MemoryReport {
 public:
  // Further patterns are counted together, under this name.
  static constexpr std::size_t kMaxPatternCount = 4096;
  static constexpr std::string_view kOtherPattern = "(other)";

  // Examines about `sample_count` keys of the served slots, and extrapolates to all of them.
  void add_keys(const Keyspace& keyspace, std::size_t sample_count);

  // Divides the memory of the key tables among the keys that have been added.
  void add_key_tables(const Keyspace& keyspace);

  // Returns the `max_row_count` patterns with the most memory. The last row takes the rest.
  std::vector<PatternUsage> list_patterns(std::size_t max_row_count) const;

 private:
  void add_entry(const Entry& entry, double weight);

  std::map<std::string, PatternUsage> usage_by_pattern_;
  std::string serialized_;
};

}  // namespace keelkv::store
