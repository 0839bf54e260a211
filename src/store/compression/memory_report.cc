#include "store/compression/memory_report.h"

#include <algorithm>

#include "store/compression/compressed_value.h"
#include "store/compression/key_pattern.h"
#include "store/value.h"

namespace keelkv::store {
namespace {

void add_usage(PatternUsage& total, const PatternUsage& usage) {
  total.key_count += usage.key_count;
  total.compressed_key_count += usage.compressed_key_count;
  total.logical_bytes += usage.logical_bytes;
  total.memory_bytes += usage.memory_bytes;
}

}  // namespace

// A table is in hash order, so its first keys are a random sample.
void MemoryReport::add_keys(const Keyspace& keyspace, std::size_t sample_count) {
  const double weight =
      std::max(1.0, static_cast<double>(keyspace.get_counts().key_count) / sample_count);
  double due_count = 0;
  std::vector<Entry*> entries;
  for (std::size_t slot = 0; (slot = keyspace.find_served_slot(slot, kSlotCount)) < kSlotCount;
       ++slot) {
    const KeyTable& keys = keyspace.find_table(slot)->keys;
    due_count += keys.get_size() / weight;
    const std::size_t count = std::min(static_cast<std::size_t>(due_count), keys.get_size());
    if (count == 0) continue;
    entries.clear();
    keys.scan(0, count, entries);
    entries.resize(std::min(entries.size(), count));
    due_count -= entries.size();
    for (const Entry* entry : entries) add_entry(*entry, weight);
  }
}

void MemoryReport::add_key_tables(const Keyspace& keyspace) {
  std::size_t table_bytes = 0;
  for (std::size_t slot = 0; slot < kSlotCount; ++slot) {
    if (const Table* table = keyspace.find_table(slot))
      table_bytes += sizeof(Table) + table->keys.get_memory_bytes();
  }
  for (auto& [pattern, usage] : usage_by_pattern_) {
    const double bytes_per_key = static_cast<double>(table_bytes) / keyspace.get_counts().key_count;
    // add_entry() has counted one cell for each key.
    usage.memory_bytes += usage.key_count * (bytes_per_key - sizeof(void*));
  }
}

void MemoryReport::add_entry(const Entry& entry, double weight) {
  const std::size_t memory_bytes = get_entry_memory_bytes(entry);
  std::size_t logical_bytes = memory_bytes;
  if (entry.is_compressed()) {
    logical_bytes = entry.get_name().size() + BlockHeader::from_entry(entry).logical_bytes;
  } else if (is_within_compression_limits(entry)) {
    serialized_.clear();
    serialize_value(entry, serialized_);
    logical_bytes = entry.get_name().size() + serialized_.size();
  }
  std::string pattern = derive_key_pattern(entry.get_name());
  if (usage_by_pattern_.size() >= kMaxPatternCount && !usage_by_pattern_.contains(pattern))
    pattern = kOtherPattern;
  add_usage(usage_by_pattern_.try_emplace(pattern, pattern).first->second,
            {{},
             weight,
             entry.is_compressed() ? weight : 0,
             weight * logical_bytes,
             weight * (memory_bytes + sizeof(void*))});
}

std::vector<PatternUsage> MemoryReport::list_patterns(std::size_t max_row_count) const {
  std::vector<PatternUsage> rows;
  PatternUsage others{std::string(kOtherPattern)};
  for (const auto& [pattern, usage] : usage_by_pattern_) {
    pattern == kOtherPattern ? add_usage(others, usage) : rows.push_back(usage);
  }
  std::ranges::stable_sort(rows, std::greater(), &PatternUsage::memory_bytes);
  for (; rows.size() >= max_row_count; rows.pop_back()) add_usage(others, rows.back());
  if (others.key_count > 0) rows.push_back(std::move(others));
  return rows;
}

}  // namespace keelkv::store
