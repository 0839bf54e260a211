#include "store/defragmenter.h"

#include <gtest/gtest.h>

#include <functional>
#include <random>
#include <thread>

#include "base/injection.h"
#include "store/database_state.h"
#include "store/fork.h"

namespace keelkv::store {
namespace {

constexpr std::size_t kDataBytes = 48 * kMiB;
constexpr std::size_t kKeptPercent = 10;

struct Shape {
  std::string name;
  ValueType type = ValueType::kString;
  std::size_t element_count = 1;
  std::size_t element_bytes = 0;
  UnixMilliseconds field_deadline = kNoDeadline;
};

std::ostream& operator<<(std::ostream& stream, const Shape& shape) { return stream << shape.name; }

void run_pass(Database& database, Relocator::Policy policy = Relocator::Policy::kSparseSlabs) {
  flush_thread_cache();
  Defragmenter defragmenter(policy);
  while (defragmenter.run_step(database)) {
    EXPECT_LT(defragmenter.take_moved_bytes(), 256 * kKiB);
  }
}

class DefragmenterTest : public testing::Test {
 protected:
  ~DefragmenterTest() override { injection_handler = nullptr; }

  void write_key(std::size_t index, const std::function<void(Transaction&, Key&)>& write) {
    const std::string name = fmt::format("{{{}}}{}", index % 64, index);
    Transaction& transaction = database_.begin({.lsn = ++lsn_});
    Key key = transaction.open(name);
    write(transaction, key);
    std::ignore = transaction.finish();
  }

  void create_key(std::size_t key_index, const Shape& shape) {
    write_key(key_index, [&](Transaction& transaction, Key& key) {
      for (std::size_t index = 0; index < shape.element_count; ++index) {
        const std::string element = fmt::format("{:<{}}", index, shape.element_bytes);
        if (shape.type == ValueType::kHash) {
          transaction.set_field(key, fmt::to_string(index), element, shape.field_deadline);
        } else if (shape.type == ValueType::kSet) {
          transaction.add_member(key, element);
        } else if (shape.type == ValueType::kSortedSet) {
          transaction.set_score(key, element, index);
        } else if (shape.type == ValueType::kList) {
          transaction.insert_element(key, index, element);
        } else {
          transaction.set_string(key, element);
        }
      }
    });
    database_.mark_committed(lsn_);
  }

  const Entry* find_first_key() { return database_.get_state().keyspace.find(locate_key("{0}0")); }

  Database database_;
  Lsn lsn_ = 0;
};

TEST_F(DefragmenterTest, BaseOfACopyMovesOnlyWhileNoForkSharesIt) {
  create_key(0, {.type = ValueType::kHash, .element_count = 5000, .element_bytes = 100});
  write_key(64, [](Transaction& transaction, Key& key) {
    transaction.copy_key(transaction.open("{0}0"), key);
  });
  const auto count_moved_bytes = [this] {
    Defragmenter defragmenter(Relocator::Policy::kEverything);
    while (defragmenter.run_step(database_)) {
    }
    return defragmenter.take_moved_bytes();
  };
  EXPECT_GT(count_moved_bytes(), 500'000U);
  {
    const std::array keys{KeyName{get_key_slot("{0}0"), "{0}0"}};
    const Fork fork(database_, keys);
    EXPECT_LT(count_moved_bytes(), kKiB);
  }
  EXPECT_GT(count_moved_bytes(), 500'000U);
}

TEST_F(DefragmenterTest, EntryStaysWhileAnUndoRecordPointsToIt) {
  write_key(0, [](Transaction& transaction, Key& key) { transaction.set_string(key, "value"); });
  const Entry* const entry = find_first_key();
  run_pass(database_, Relocator::Policy::kEverything);
  EXPECT_EQ(find_first_key(), entry);
  injection_handler = [](std::string_view name) { return name == "bug_move_uncommitted_entry"; };
  run_pass(database_, Relocator::Policy::kEverything);
  EXPECT_NE(find_first_key(), database_.get_state().undo_log.get_newest().entry);
}

TEST_F(DefragmenterTest, ValueStaysWhileItHasAnotherReference) {
  create_key(0, {.type = ValueType::kSet});
  Value* const value = find_first_key()->get_value();
  value->add_reference();
  run_pass(database_, Relocator::Policy::kEverything);
  EXPECT_EQ(find_first_key()->get_value(), value);
  injection_handler = [](std::string_view name) { return name == "bug_move_shared_value"; };
  run_pass(database_, Relocator::Policy::kEverything);
  EXPECT_NE(find_first_key()->get_value(), value);
  find_first_key()->get_value()->remove_reference();
}

class ChurnTest : public DefragmenterTest, public testing::WithParamInterface<Shape> {};

TEST_P(ChurnTest, OnePassReclaimsTheMemoryOfDeletedKeys) {
  // As after a snapshot load, the data is in the arena of another thread.
  std::size_t key_count = 0;
  std::jthread([&] {
    while (database_.get_memory_bytes() < kDataBytes) create_key(key_count++, GetParam());
  }).join();
  std::mt19937_64 generator(key_count);
  for (std::size_t index = 0; index < key_count; ++index) {
    if (generator() % 100 < kKeptPercent) continue;
    write_key(index, [](Transaction& transaction, Key& key) { transaction.delete_key(key); });
    database_.mark_committed(lsn_);
  }
  while (database_.has_background_work()) database_.run_background_step();
  const std::size_t memory_bytes = database_.get_memory_bytes();
  const std::size_t fragmented_bytes = measure_heap().fragmented_bytes;

  run_pass(database_);
  // A sanitizer's allocator reports no fragmentation.
  EXPECT_GE(fragmented_bytes, KEELKV_USE_JEMALLOC ? memory_bytes / 2 : 0);
  EXPECT_LT(measure_heap().fragmented_bytes, memory_bytes / 6);
  EXPECT_EQ(database_.get_memory_bytes(), memory_bytes);
}

INSTANTIATE_TEST_SUITE_P(
    Shapes, ChurnTest,
    testing::Values(Shape{"ShortStrings", ValueType::kString, 1, 100},
                    Shape{"LongStrings", ValueType::kString, 1, 5000},
                    Shape{"PackedHashes", ValueType::kHash, 10, 20},
                    Shape{"HashesWithDeadlines", ValueType::kHash, 20, 20, INT64_MAX / 2},
                    Shape{"SetTables", ValueType::kSet, 4, 300},
                    Shape{"SortedSetTrees", ValueType::kSortedSet, 200, 10},
                    Shape{"LongSortedSetMembers", ValueType::kSortedSet, 4, 300},
                    Shape{"ListChunks", ValueType::kList, 200, 10},
                    Shape{"LongListElements", ValueType::kList, 2, 600}),
    testing::PrintToStringParamName());

}  // namespace
}  // namespace keelkv::store
