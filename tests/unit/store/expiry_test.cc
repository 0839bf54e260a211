// Expiry does bounded work per request, and waits when its time bounds leave a deadline open.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>

#include "store/database.h"
#include "store/database_state.h"
#include "store/key_expirer.h"
#include "store/keyspace_reader.h"

namespace keelkv::store {
namespace {

constexpr std::size_t kMassCount = 30'000;
constexpr UnixMilliseconds kDeadline = 2000;

class ExpiryTest : public testing::Test {
 protected:
  // Executes on the primary. The record stays uncommitted.
  template <typename Body>
  TransactionResult execute(Body body, const TimeBounds* bounds = nullptr) {
    Transaction& transaction =
        primary_.begin({.now_ms = now_ms_, .lsn = lsn_ + 1, .time_bounds = bounds});
    body(transaction);
    const TransactionResult result = transaction.finish();
    if (!result.effects.empty()) {
      ++lsn_;
      records_.emplace_back(result.effects);
    }
    return result;
  }

  void commit() {
    primary_.mark_committed(lsn_);
    for (const std::string& record : std::exchange(records_, {})) {
      ASSERT_TRUE(replica_.apply_record(record));
    }
    EXPECT_EQ(replica_.get_digest(), primary_.get_digest());
  }

  void set_string(const std::string& name, UnixMilliseconds deadline) {
    execute([&](Transaction& transaction) {
      Key key = transaction.open(name);
      transaction.set_string(key, "1", deadline);
    });
    commit();
  }

  void add_expired_keys() {
    for (std::size_t index = 0; index < kMassCount; ++index)
      set_string(fmt::to_string(index), kDeadline);
    now_ms_ = kDeadline + 1;
  }

  void delete_expired_keys() {
    while (primary_.may_have_expired_keys(now_ms_)) {
      EXPECT_LT(execute([](Transaction& transaction) {
                  KeyExpirer(transaction).expire_keys();
                }).effects.size(),
                16 * kKiB);
      commit();
    }
  }

  // Returns the key, "none" or "wait".
  std::string find_random_key() {
    const std::uint64_t scanned_count = primary_.get_state().scanned_key_count;
    std::string name;
    const TransactionResult result = execute([&](Transaction& transaction) {
      name = KeyspaceReader(transaction).find_random_key().value_or("none");
    });
    EXPECT_LT(primary_.get_state().scanned_key_count - scanned_count, kMassCount / 3);
    EXPECT_LT(result.effects.size(), 1 * kKiB);
    return result.wait_reason == WaitReason::kDeletion ? "wait" : name;
  }

  // Returns "present", "absent" or "wait".
  std::string read_on_replica(std::string_view name) {
    Transaction& transaction =
        replica_.begin({.mode = TransactionMode::kReplica, .now_ms = now_ms_});
    const std::string answer = transaction.open_string(name).exists() ? "present" : "absent";
    return transaction.finish().wait_reason == WaitReason::kTime ? "wait" : answer;
  }

  Database primary_;
  Database replica_;
  std::vector<std::string> records_;
  Lsn lsn_ = 0;
  UnixMilliseconds now_ms_ = 1000;
};

TEST_F(ExpiryTest, CountWaitsForTheSweepInsteadOfExaminingManyKeys) {
  constexpr std::size_t kKeyCount = 300'000;
  constexpr std::size_t kKeysPerExpiredKey = 100;
  execute([](Transaction& transaction) {
    for (std::size_t index = 0; index < kKeyCount; ++index) {
      const std::string name = fmt::format("{{tag}}{}", index);
      Key key = transaction.open(name);
      transaction.set_string(key, "1", index % kKeysPerExpiredKey == 0 ? kDeadline : 1'000'000);
    }
  });
  commit();
  // Returns nothing if the transaction has to wait.
  const auto count_live_keys = [&](bool may_await_sweep) {
    const TimeBounds bounds{.passed_before_ms = now_ms_, .future_from_ms = kDeadline + 1};
    std::uint64_t key_count = 0;
    const auto count_keys = [&](Transaction& transaction) {
      key_count = KeyspaceReader(transaction)
                      .count_live_keys(std::nullopt, may_await_sweep, [](std::size_t) {});
    };
    const bool must_wait = execute(count_keys, &bounds).wait_reason == WaitReason::kDeletion;
    return must_wait ? std::nullopt : std::optional(key_count);
  };
  constexpr std::size_t kLiveCount = kKeyCount - (kKeyCount / kKeysPerExpiredKey);
  now_ms_ = kDeadline + 1;
  EXPECT_EQ(count_live_keys(/*may_await_sweep=*/false), kLiveCount);
  EXPECT_EQ(count_live_keys(/*may_await_sweep=*/true), std::nullopt);
  now_ms_ += 5000;
  EXPECT_EQ(count_live_keys(/*may_await_sweep=*/true), kLiveCount);

  // So few expired keys would otherwise make the sweep pause after its first step.
  for (bool has_more = true; has_more; commit())
    execute([&](Transaction& transaction) { has_more = KeyExpirer(transaction).expire_keys(); });
  EXPECT_EQ(primary_.get_state().keyspace.get_counts().key_count, kLiveCount);
}

TEST_F(ExpiryTest, ExpiryIsNoRequestedWrite) {
  execute([](Transaction& transaction) {
    Key hash = transaction.open("hash");
    transaction.set_field(hash, "expired", "1", kDeadline);
    transaction.set_field(hash, "kept", "1");
  });
  add_expired_keys();
  execute([](Transaction& transaction) {
    const Transaction::Savepoint savepoint = transaction.get_savepoint();
    Key hash = transaction.open("hash");
    std::vector<ScannedKey> keys;
    KeyspaceReader(transaction).scan_keys(0, SIZE_MAX / 2, keys);
    EXPECT_GT(transaction.get_effects_bytes(), 0);
    EXPECT_FALSE(transaction.has_requested_write(savepoint));
    transaction.delete_key(hash);
    EXPECT_TRUE(transaction.has_requested_write(savepoint));
  });
}

TEST_F(ExpiryTest, ScanHidesExpiredKeysBehindOneLoggedWatermark) {
  set_string("kept", kNoDeadline);
  add_expired_keys();
  const auto scan_all_keys = [](Transaction& transaction) {
    std::vector<ScannedKey> keys;
    EXPECT_EQ(KeyspaceReader(transaction).scan_keys(0, SIZE_MAX / 2, keys), 0);
    EXPECT_EQ(keys.size(), 1);
  };
  const TransactionResult result = execute(scan_all_keys);
  EXPECT_EQ(result.dependency_lsn, lsn_);
  EXPECT_LE(primary_.get_statistics().expired_key_count, 64);
  commit();
  EXPECT_EQ(replica_.get_expiry_watermark(), kDeadline + 1);

  now_ms_ = kDeadline - 500;
  execute(scan_all_keys);
  execute([](Transaction& transaction) { EXPECT_EQ(transaction.get_now_ms(), kDeadline + 1); });
  EXPECT_EQ(read_on_replica("12345"), "absent");
}

TEST_F(ExpiryTest, UndoLowersTheWatermark) {
  add_expired_keys();
  EXPECT_EQ(find_random_key(), "none");
  EXPECT_EQ(primary_.get_expiry_watermark(), now_ms_);
  primary_.roll_back_to(lsn_ - 1);
  EXPECT_EQ(primary_.get_expiry_watermark(), 0);
}

TEST_F(ExpiryTest, RandomKeyFindsThePersistentKeyAmongExpiredOnes) {
  set_string("kept", kNoDeadline);
  add_expired_keys();
  EXPECT_EQ(find_random_key(), "kept");
}

TEST_F(ExpiryTest, RandomKeyWaitsForTheDeletionRatherThanScanEverything) {
  set_string("a", 2 * kDeadline);
  add_expired_keys();
  EXPECT_THAT(find_random_key(), testing::AnyOf("wait", "a"));
  delete_expired_keys();
  EXPECT_EQ(find_random_key(), "a");
}

TEST_F(ExpiryTest, BackgroundDeletesTheFieldsOfALargeHashInBoundedRecords) {
  execute([](Transaction& transaction) {
    Key key = transaction.open("hash");
    for (std::size_t index = 0; index <= kMassCount; ++index) {
      transaction.set_field(key, fmt::to_string(index), "1", index == 0 ? kNoDeadline : kDeadline);
    }
  });
  now_ms_ = kDeadline + 1;
  delete_expired_keys();
  EXPECT_EQ(primary_.get_statistics().expired_field_count, kMassCount);
}

TEST_F(ExpiryTest, ReplicaWaitsUntilTheLogSettlesAPassedDeadline) {
  set_string("deleted", kDeadline);
  set_string("extended", kDeadline);
  execute([](Transaction& transaction) {
    Key key = transaction.open("extended");
    transaction.set_deadline(key, 2 * kDeadline);
  });
  EXPECT_EQ(read_on_replica("deleted"), "present");
  now_ms_ = kDeadline + 1;
  EXPECT_EQ(read_on_replica("deleted"), "wait");
  EXPECT_EQ(read_on_replica("extended"), "wait");
  delete_expired_keys();
  EXPECT_EQ(read_on_replica("deleted"), "absent");
  EXPECT_EQ(read_on_replica("extended"), "present");
}

TEST_F(ExpiryTest, DeadlineBetweenTheBoundsUndoesTheTransaction) {
  set_string("lock", kDeadline);
  const TimeBounds bounds{.passed_before_ms = kDeadline, .future_from_ms = kDeadline + 1};
  const TransactionResult result = execute(
      [](Transaction& transaction) {
        Key key = transaction.open("other");
        transaction.set_string(key, "1");
        transaction.open("lock");
      },
      &bounds);
  EXPECT_EQ(result.wait_reason, WaitReason::kTime);
  EXPECT_EQ(primary_.get_digest(), replica_.get_digest());
}

TEST(FieldExpiryIndex, AgreesWithAFullScanWhileTheHashChanges) {
  std::mt19937 random(1);
  Hash hash;
  for (std::size_t index = 0; index < 20'000; ++index) hash.set({fmt::to_string(index), "1"});
  for (std::size_t step = 1; step <= 40'000; ++step) {
    const std::string name = fmt::to_string(random() % 22'000);
    if (random() % 8 == 0) {
      hash.erase(name);
    } else {
      hash.set({name, "2", random() % 8 == 0 ? 0 : static_cast<std::int64_t>(random() % 5000)});
    }
    if (step % 400 != 0) continue;
    const auto time_ms = static_cast<std::int64_t>(1 + (random() % 5200));
    std::vector<std::string_view> expected_names;
    hash.for_each([&](const HashField& field) {
      if (field.deadline_ms == 0 || field.deadline_ms >= time_ms)
        expected_names.push_back(field.name);
    });
    const LiveFields fields(&hash, time_ms);
    std::vector<std::string_view> names;
    fields.visit_fields([&](const HashField& field) { names.push_back(field.name); });
    std::ranges::sort(names);
    std::ranges::sort(expected_names);
    ASSERT_EQ(fields.get_size(), expected_names.size());
    ASSERT_TRUE(names == expected_names) << "at step " << step;
  }
}

TEST_F(ExpiryTest, LongNamesAreDeletedInBoundedRecords) {
  const std::string prefix = "{t}" + std::string(100 * kKiB, 'n');
  for (int index = 0; index < 40; ++index) {
    const std::string name = prefix + fmt::to_string(index);
    set_string(name, kDeadline);
    execute([&](Transaction& transaction) {
      Key key = transaction.open("hash");
      transaction.set_field(key, "persistent", "1", kNoDeadline);
      transaction.set_field(key, name, "1", kDeadline);
    });
  }
  now_ms_ = kDeadline + 1;
  const auto expect_bounded_record = [&](auto body) {
    EXPECT_LT(execute(body).effects.size(), 256 * kKiB);
    commit();
  };
  expect_bounded_record([](Transaction& transaction) {
    EXPECT_EQ(transaction.open("hash").get_live_fields().get_size(), 1);
  });
  expect_bounded_record([](Transaction& transaction) {
    std::vector<ScannedKey> keys;
    KeyspaceReader(transaction).scan_keys(0, 100, keys);
    EXPECT_EQ(keys.size(), 1);
  });
  while (primary_.may_have_expired_keys(now_ms_))
    expect_bounded_record([](Transaction& transaction) { KeyExpirer(transaction).expire_keys(); });
  EXPECT_EQ(primary_.get_statistics().expired_key_count, 40);
  EXPECT_EQ(primary_.get_statistics().expired_field_count, 40);
}

TEST_F(ExpiryTest, FullLogDefersTheDeletionsThatFreeNoDiskSpace) {
  set_string(std::string(200, 'n'), kDeadline);
  execute([](Transaction& transaction) {
    Key key = transaction.open("large");
    transaction.set_string(key, std::string(1000, 'v'), kDeadline);
  });
  now_ms_ = kDeadline + 1;
  for (int count = 0; count < 3; ++count) {
    execute([](Transaction& transaction) {
      KeyExpirer(transaction).expire_keys(/*is_log_full=*/true);
    });
  }
  EXPECT_EQ(primary_.get_statistics().key_count, 1);
  EXPECT_EQ(primary_.get_expiry_watermark(), now_ms_);
  delete_expired_keys();
  EXPECT_EQ(primary_.get_statistics().key_count, 0);
}

}  // namespace
}  // namespace keelkv::store
