#include "store/database.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>
#include <set>

#include "store/effect_applier.h"
#include "store/effects.h"
#include "store/key_expirer.h"
#include "store/keyspace_reader.h"
#include "store/types/sorted_set.h"
#include "unit/store/database_model.h"

namespace keelkv::store {
namespace {

class RecordingObserver : public KeyObserver {
 public:
  void on_key_changed(std::string_view name) override { record("changed", name); }
  void on_all_keys_changed() override { record("changed", "*"); }
  void on_key_expired(std::string_view name) override { record("expired", name); }
  void on_hash_fields_expired(std::string_view name, bool /*is_key_deleted*/) override {
    record("fields expired", name);
  }

  std::vector<std::string> events;

 private:
  void record(std::string_view event, std::string_view name) {
    events.push_back(fmt::format("{} {}", event, name));
  }
};

class DatabaseTest : public testing::Test {
 protected:
  template <typename Body>
  TransactionResult execute(Body body, TransactionMode mode = TransactionMode::kLatest) {
    Transaction& transaction = database_.begin({.mode = mode, .now_ms = now_ms_, .lsn = lsn_ + 1});
    body(transaction);
    const TransactionResult result = transaction.finish();
    if (!result.effects.empty()) ++lsn_;
    return result;
  }

  TransactionResult set_string(std::string_view name, std::string_view bytes,
                               UnixMilliseconds deadline = kNoDeadline) {
    return execute([&](Transaction& transaction) {
      Key key = transaction.open(name);
      transaction.set_string(key, bytes, deadline);
    });
  }

  void delete_key(std::string_view name) {
    execute([&](Transaction& transaction) {
      Key key = transaction.open(name);
      transaction.delete_key(key);
    });
  }

  Lsn get_dependency(std::string_view name) {
    return execute([&](Transaction& transaction) { transaction.open(name); }).dependency_lsn;
  }

  std::uint64_t scan(std::uint64_t cursor, std::size_t count, std::multiset<std::string>& names) {
    execute([&](Transaction& transaction) {
      std::vector<ScannedKey> keys;
      cursor = KeyspaceReader(transaction).scan_keys(cursor, count, keys);
      for (const ScannedKey& key : keys) names.emplace(key.name);
    });
    return cursor;
  }

  void expire_keys() {
    while (database_.may_have_expired_keys(now_ms_)) {
      execute([](Transaction& transaction) { KeyExpirer(transaction).expire_keys(); });
      commit();
    }
  }

  void commit() { database_.mark_committed(lsn_); }
  std::uint64_t get_key_count() const { return database_.get_statistics().key_count; }

  Database database_;
  Lsn lsn_ = 0;
  UnixMilliseconds now_ms_ = 1000;
};

TEST_F(DatabaseTest, TokenMemoryFollowsAValueThatGrowsInPlace) {
  const auto change_token = [this](std::string_view name, auto change) {
    execute([&](Transaction& transaction) {
      Key key = transaction.open_token(0, name);
      change(transaction, key);
    });
    return database_.get_statistics().token_bytes;
  };
  const auto write_at = [](std::size_t offset) {
    return [offset](Transaction& transaction, Key& key) {
      transaction.write_string_range(key, offset, "x");
    };
  };
  const std::uint64_t initial_bytes = change_token("small", write_at(0));
  change_token("large", write_at(100 * kKiB));
  EXPECT_GT(change_token("large", write_at(kMiB)), kMiB);
  EXPECT_EQ(change_token("large",
                         [](Transaction& transaction, Key& key) { transaction.delete_key(key); }),
            initial_bytes);
}

TEST_F(DatabaseTest, ReadDependsOnlyOnUncommittedWritesOfItsKey) {
  set_string("a", "1");
  set_string("b", "2");
  EXPECT_EQ(get_dependency("a"), 1);
  EXPECT_EQ(get_dependency("c"), 0);
  commit();
  EXPECT_EQ(get_dependency("a"), 0);
  delete_key("a");
  EXPECT_EQ(get_dependency("a"), 3);
}

TEST_F(DatabaseTest, ReadsDependOnUncommittedDeletionOfAllKeys) {
  set_string("a", "1");
  commit();
  execute([](Transaction& transaction) { transaction.delete_all_keys(); });
  EXPECT_EQ(get_dependency("a"), 2);
  const auto flush_again = [](Transaction& transaction) { transaction.delete_all_keys(); };
  EXPECT_EQ(execute(flush_again).dependency_lsn, 2);
  const auto read = [](Transaction& transaction) { transaction.open_string("a"); };
  EXPECT_EQ(execute(read, TransactionMode::kCommitted).dependency_lsn, 2);
}

TEST_F(DatabaseTest, RolledBackTransactionKeepsDependenciesOfItsReads) {
  set_string("a", "1");
  execute([](Transaction& transaction) { transaction.delete_all_keys(); });
  set_string("b", "1");
  const TransactionResult result = execute([](Transaction& transaction) {
    Key key = transaction.open("b");
    transaction.delete_key(key);
    transaction.open("b");
    transaction.roll_back();
  });
  EXPECT_EQ(result.effects, "");
  EXPECT_EQ(result.dependency_lsn, 3);
}

TEST_F(DatabaseTest, ExpiryIsLoggedOnPrimaryAndInvisibleOnReplica) {
  RecordingObserver observer;
  set_string("a", "1", 1500);
  commit();
  database_.set_observer(&observer);
  now_ms_ = 1501;
  execute([](Transaction& transaction) { EXPECT_TRUE(transaction.open("a").exists()); },
          TransactionMode::kReplica);
  const TransactionResult result =
      execute([](Transaction& transaction) { EXPECT_FALSE(transaction.open_string("a").exists()); },
              TransactionMode::kCommitted);
  EXPECT_NE(result.effects, "");
  EXPECT_EQ(result.dependency_lsn, 2);
  EXPECT_THAT(observer.events, testing::ElementsAre("changed a", "expired a"));
}

TEST_F(DatabaseTest, ScanLogsDeletionOfExpiredKeysThatItOmits) {
  set_string("a", "1", 1500);
  commit();
  now_ms_ = 2000;
  std::multiset<std::string> names;
  scan(0, 10, names);
  EXPECT_THAT(names, testing::IsEmpty());
  EXPECT_EQ(lsn_, 2);
}

TEST_F(DatabaseTest, CommittedViewsDoNotWaitForWrites) {
  const auto write = [&](std::string_view bytes, double score) {
    set_string("session", bytes, 9000);
    execute([&](Transaction& transaction) {
      Key inventory = transaction.open("inventory");
      transaction.set_field(inventory, "gold", bytes);
      Key board = transaction.open("board");
      transaction.set_score(board, "first", score);
      transaction.set_score(board, "second", 5);
    });
  };
  write("old", 1);
  commit();
  write("new", 9);
  const auto expect_no_wait = [&](auto read) {
    EXPECT_EQ(execute(read, TransactionMode::kCommitted).dependency_lsn, 0);
  };
  expect_no_wait([](Transaction& transaction) {
    EXPECT_EQ(transaction.open_string("session").get_string(), "old");
  });
  expect_no_wait([](Transaction& transaction) {
    EXPECT_EQ(transaction.open_hash("inventory").find_value("gold"), "old");
  });
  expect_no_wait([](Transaction& transaction) {
    EXPECT_EQ(transaction.open_sorted_set("board").find_rank("second")->rank, 1);
  });
}

TEST_F(DatabaseTest, MixingCommittedAndUncommittedVersionsRequiresRetry) {
  set_string("a", "1");
  set_string("b", "1");
  const auto read = [](Transaction& transaction) {
    transaction.open_string("a");
    transaction.open("b");
  };
  EXPECT_TRUE(execute(read, TransactionMode::kCommitted).must_retry);
}

TEST_F(DatabaseTest, ScanReturnsEachLastingKeyOnceWhileTableGrowsAndShrinks) {
  std::multiset<std::string> expected;
  for (int index = 0; index < 3000; ++index) {
    set_string(*expected.insert(fmt::format("{{{}}}lasting{}", index % 2, index)), "1");
  }
  std::multiset<std::string> names;
  std::uint64_t cursor = 0;
  int step = 0;
  do {
    cursor = scan(cursor, 100, names);
    EXPECT_LT(cursor, std::uint64_t{1} << 53);
    for (int index = 0; index < 1000; ++index) {
      const std::string name = fmt::format("{{{}}}other{}", index % 2, step % 20 * 1000 + index);
      step / 20 % 2 == 0 ? void(set_string(name, "1")) : delete_key(name);
    }
    commit();
    ++step;
  } while (cursor != 0);
  std::erase_if(names, [](const std::string& name) { return name.contains("other"); });
  EXPECT_EQ(names, expected);
}

TEST_F(DatabaseTest, TableStaysConsistentWhenKeysAreDeletedInHashOrder) {
  for (int index = 0; index < 20'000; ++index) set_string(fmt::format("{{tag}}{}", index), "1");
  for (std::size_t remaining_count = 20'000; remaining_count > 0;) {
    std::multiset<std::string> names;
    scan(0, 50, names);
    ASSERT_FALSE(names.empty());
    for (const std::string& name : names) delete_key(name);
    remaining_count -= names.size();
    ASSERT_EQ(get_key_count(), remaining_count);
  }
  database_.roll_back_to(20'000);
  std::multiset<std::string> names;
  EXPECT_EQ(scan(0, SIZE_MAX, names), 0);
  EXPECT_EQ(names.size(), 20'000);
}

TEST_F(DatabaseTest, RandomKeyReachesEveryKey) {
  for (int index = 0; index < 10; ++index) set_string(std::to_string(index), "1");
  std::set<std::string> names;
  for (int index = 0; index < 1000; ++index) {
    execute([&](Transaction& transaction) {
      names.emplace(*KeyspaceReader(transaction).find_random_key());
    });
  }
  EXPECT_EQ(names.size(), 10);
}

TEST_F(DatabaseTest, ActiveExpiryDeletesExactlyTheExpiredKeysInBoundedRecords) {
  for (int index = 0; index < 30'000; ++index) {
    set_string(fmt::format("{{{}}}{}", index % 5, index), "1", index % 3 * 2000);
  }
  commit();
  EXPECT_FALSE(database_.may_have_expired_keys(2000));
  now_ms_ = 3000;
  execute([](Transaction& transaction) { EXPECT_TRUE(KeyExpirer(transaction).expire_keys()); });
  EXPECT_GT(get_key_count(), 28'000);
  expire_keys();
  EXPECT_EQ(get_key_count(), 20'000);
  now_ms_ = 5000;
  expire_keys();
  EXPECT_EQ(get_key_count(), 10'000);
}

TEST_F(DatabaseTest, UnservedSlotsAreNotCountedScannedExpiredOrFlushed) {
  set_string("served", "1");
  set_string("imported", "1", 1500);
  database_.set_served_slots(SlotSet().set(get_key_slot("served")));
  now_ms_ = 2000;
  expire_keys();
  std::multiset<std::string> names;
  scan(0, 10, names);
  EXPECT_THAT(names, testing::ElementsAre("served"));
  EXPECT_EQ(get_key_count(), 1);
  execute([](Transaction& transaction) { transaction.delete_all_keys(); });

  database_.set_served_slots(SlotSet().set());
  EXPECT_EQ(get_key_count(), 1);
  expire_keys();
  EXPECT_EQ(get_key_count(), 0);
}

TEST_F(DatabaseTest, LargeValueIsFreedInSteps) {
  execute([](Transaction& transaction) {
    Key key = transaction.open("large");
    for (int index = 0; index < 50'000; ++index) transaction.add_member(key, std::to_string(index));
  });
  commit();
  const std::size_t full_bytes = database_.get_memory_bytes();
  delete_key("large");
  commit();
  int step_count = 0;
  for (; database_.has_background_work(); ++step_count) database_.run_background_step();
  EXPECT_GT(step_count, 10);
  EXPECT_LT(database_.get_memory_bytes(), full_bytes - 50'000 * 16);
}

TEST_F(DatabaseTest, SessionTakesAtMost142Bytes) {
  constexpr std::size_t kKeyCount = 100'000;
  for (std::size_t index = 0; index < kKeyCount; ++index) {
    set_string(fmt::format("{{{}}}{:013}", index % 10, index), std::string(100, 'x'), 1LL << 41);
    commit();
  }
  EXPECT_LE(database_.get_memory_bytes(), 142 * kKeyCount);
}

// Logs and snapshots store these bytes and digests. See docs/contributors/formats/effects.md.
TEST_F(DatabaseTest, EffectsAndDigestKeepTheirFormat) {
  using namespace std::string_view_literals;
  EXPECT_EQ(set_string("k", "v", 300).effects, "\x01\x01k\x01v\xAC\x02"sv);
  const TransactionResult result = execute([](Transaction& transaction) {
    Key key = transaction.open("z");
    transaction.set_score(key, "m", -1);
    transaction.set_score(key, "n", 0.5);
  });
  EXPECT_EQ(result.effects, "\x39\x01z\x01m\x02\x38\x01n\x01\0\0\0\0\0\0\xE0\x3F"sv);
  EXPECT_EQ(database_.get_digest(), 14307871705710461044U);
}

TEST_F(DatabaseTest, RemovingMostRanksIsReplayedAndUndone) {
  constexpr std::size_t kSize = 5000;
  const TransactionResult load = execute([&](Transaction& transaction) {
    Key key = transaction.open("z");
    for (std::size_t index = 0; index < kSize; ++index) {
      transaction.set_score(key, std::string(index % 300, 'm') + std::to_string(index),
                            index % 2000);
    }
    transaction.set_deadline(key, 9000);
  });
  const std::string load_effects(load.effects);
  commit();
  const std::uint64_t original_digest = database_.get_digest();
  for (const auto& [first_rank, count] :
       {std::pair<std::size_t, std::size_t>{0, kSize}, {0, 4999}, {1200, 2600}, {2500, 2500}}) {
    const auto remove_in_steps = [&](Transaction& transaction) {
      Key key = transaction.open("z");
      for (std::size_t index = 0; index < count; ++index) {
        transaction.remove_score(key, key.get_sorted_set()->get_at_rank(first_rank).member);
      }
    };
    execute(remove_in_steps);
    const std::uint64_t expected_digest = database_.get_digest();
    database_.roll_back_to(--lsn_);

    const TransactionResult removal = execute([&](Transaction& transaction) {
      Key key = transaction.open("z");
      transaction.remove_ranks(key, first_rank, count);
      EXPECT_EQ(key.exists(), count < kSize);
    });
    EXPECT_EQ(database_.get_digest(), expected_digest);
    EXPECT_LT(removal.effects.size(), 10);
    Database replica;
    ASSERT_TRUE(replica.apply_record(load_effects));
    ASSERT_TRUE(replica.apply_record(removal.effects));
    EXPECT_EQ(replica.get_digest(), expected_digest);
    database_.roll_back_to(--lsn_);
    EXPECT_EQ(database_.get_digest(), original_digest);
  }
}

TEST_F(DatabaseTest, DamagedEffectsAreRefusedOrAppliedButNeverAbort) {
  RandomWorkload workload(1, {});
  Model model;
  for (int step = 0; step < 5000; ++step) {
    const std::uint64_t digest = database_.get_digest();
    Model discarded = model;
    std::string effects(
        execute([&](Transaction& transaction) { workload.write(transaction, discarded); }).effects);
    if (effects.empty()) continue;
    database_.roll_back_to(--lsn_);
    const std::string original = effects;
    effects[workload.draw(std::min<std::size_t>(effects.size(), 16))] ^= 1 << workload.draw(7);
    execute([&](Transaction& transaction) {
      std::ignore = EffectApplier(transaction).import_effects(effects);
      transaction.roll_back();
    });
    ASSERT_EQ(database_.get_digest(), digest);
    ASSERT_TRUE(database_.apply_record(original));
    model = std::move(discarded);
  }
}

// Release 0.3 could log such a record.
TEST_F(DatabaseTest, WriteBeyondFourGibibytesIsNotCorruption) {
  if (KEELKV_USE_JEMALLOC == 0) GTEST_SKIP() << "a sanitizer multiplies the 4 GiB of this test";
  constexpr std::size_t kOffset = (4 * kGiB) + 1;
  EffectWriter writer;
  writer.write(get_key_slot("bits"), "bits", effect::WriteRange{kOffset, "x"});
  ASSERT_TRUE(database_.apply_record(writer.get_bytes()));
  execute([](Transaction& transaction) {
    EXPECT_EQ(transaction.open("bits").get_string().substr(kOffset), "x");
  });
}

}  // namespace
}  // namespace keelkv::store
