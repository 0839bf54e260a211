#include "store/types/incremental_table.h"

#include <gtest/gtest.h>

#include <random>
#include <span>
#include <string>
#include <vector>

namespace keelkv::store {
namespace {

struct TestEntry {
  std::string_view get_key() const { return key; }

  std::string key;
  std::uint64_t hash = 0;
  bool is_present = false;
  int visit_count = 0;
};

class IncrementalTableTest : public testing::Test {
 protected:
  IncrementalTableTest() : entries_(60'000) {
    for (std::size_t index = 0; index < entries_.size(); ++index) {
      entries_[index].key = std::to_string(index);
      entries_[index].hash = compute_key_hash(entries_[index].key);
    }
  }

  void set_present(TestEntry& entry, bool is_present) {
    const auto position = table_.locate(entry.key, entry.hash);
    ASSERT_EQ(position ? position.get_entry() : nullptr, entry.is_present ? &entry : nullptr);
    if (is_present && !position) table_.insert(&entry, entry.hash);
    if (!is_present && position) table_.erase(position, entry.hash);
    entry.is_present = is_present;
  }

  std::vector<TestEntry> entries_;
  IncrementalTable<TestEntry> table_;
};

TEST_F(IncrementalTableTest, ScanVisitsEachStableEntryOnceWhileSegmentsSplitAndMerge) {
  constexpr std::size_t kStableCount = 300;
  for (TestEntry& entry : std::span(entries_).first(kStableCount)) set_present(entry, true);
  std::uint64_t cursor = 0;
  bool is_full = false;
  do {
    is_full = !is_full;
    for (TestEntry& entry : std::span(entries_).subspan(kStableCount)) set_present(entry, is_full);
    std::vector<const TestEntry*> visited;
    const std::uint64_t next_cursor =
        table_.scan(cursor, is_full ? 3000 : 5, [&](TestEntry* entry) {
          ++entry->visit_count;
          visited.push_back(entry);
        });
    for (const TestEntry* entry : visited) {
      ASSERT_TRUE(entry->hash >= cursor && entry->hash <= next_cursor - 1);
    }
    cursor = next_cursor;
  } while (cursor != 0);
  for (const TestEntry& entry : std::span(entries_).first(kStableCount)) {
    ASSERT_EQ(entry.visit_count, 1);
  }
}

TEST_F(IncrementalTableTest, ScanFromAnyCursorVisitsExactlyTheLaterHashes) {
  for (TestEntry& entry : std::span(entries_).first(500)) set_present(entry, true);
  for (const TestEntry& entry : std::span(entries_).first(500)) {
    std::size_t count = 0;
    table_.scan(entry.hash, SIZE_MAX, [&](TestEntry*) { ++count; });
    table_.scan(entry.hash + 1, SIZE_MAX, [&](TestEntry*) { --count; });
    ASSERT_EQ(count, 1U);
  }
}

TEST_F(IncrementalTableTest, AcceptsEntriesInHashOrder) {
  std::ranges::sort(entries_, {}, &TestEntry::hash);
  for (TestEntry& entry : entries_) set_present(entry, true);
  EXPECT_EQ(table_.size(), entries_.size());
  for (TestEntry& entry : entries_) set_present(entry, false);
  EXPECT_EQ(table_.get_memory_bytes(), 0U);
}

TEST_F(IncrementalTableTest, MemoryFollowsTheSize) {
  for (TestEntry& entry : entries_) {
    set_present(entry, true);
    ASSERT_LE(table_.get_memory_bytes(), 12 * table_.size() + 100);
  }
  for (TestEntry& entry : std::span(entries_).subspan(100)) set_present(entry, false);
  EXPECT_LE(table_.get_memory_bytes(), 5000U);
}

TEST_F(IncrementalTableTest, SelectsEveryEntry) {
  for (TestEntry& entry : std::span(entries_).first(2000)) set_present(entry, true);
  std::mt19937_64 generator(1);
  for (int draw = 0; draw < 200'000; ++draw) ++table_.select_entry(generator())->visit_count;
  for (const TestEntry& entry : std::span(entries_).first(2000)) {
    ASSERT_TRUE(entry.visit_count > 25 && entry.visit_count < 250) << entry.visit_count;
  }
}

TEST_F(IncrementalTableTest, MovedTableKeepsItsEntries) {
  for (const std::size_t count : {10, 5000}) {
    for (TestEntry& entry : std::span(entries_).first(count)) set_present(entry, true);
    IncrementalTable<TestEntry> moved = std::move(table_);
    EXPECT_EQ(moved.find(entries_[3].key, entries_[3].hash), &entries_[3]);
    table_ = std::move(moved);
  }
}

}  // namespace
}  // namespace keelkv::store
