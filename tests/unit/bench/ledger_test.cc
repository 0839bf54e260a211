#include "bench/ledger.h"

#include <gtest/gtest.h>

namespace keelkv::bench {
namespace {

constexpr ValueId kSession{3, Field::kValue};
constexpr ValueId kGold{3, Field::kGold};

class LedgerTest : public testing::Test {
 protected:
  void write_value(ValueId id, WriteKind kind, Outcome outcome) {
    ledger_.begin_write(id, kind);
    ledger_.finish_write(id, kind, outcome);
  }

  bool check_new_read(Version version) {
    return ledger_.check_version(kSession, ledger_.get_min_version(kSession), version);
  }

  Ledger ledger_{DatasetOptions{.item_count = 8}};
};

TEST_F(LedgerTest, ReadMustShowAcknowledgedWrite) {
  write_value(kSession, WriteKind::kStore, Outcome::kAcknowledged);
  EXPECT_FALSE(check_new_read(0));
  EXPECT_TRUE(check_new_read(1));
  EXPECT_FALSE(check_new_read(2));
}

TEST_F(LedgerTest, PendingWriteStaysOnceRead) {
  ledger_.begin_write(kSession, WriteKind::kStore);
  EXPECT_TRUE(check_new_read(0));
  EXPECT_TRUE(check_new_read(1));
  EXPECT_FALSE(check_new_read(0));
}

TEST_F(LedgerTest, RefusedWriteMustNotShow) {
  write_value(kSession, WriteKind::kStore, Outcome::kNotExecuted);
  EXPECT_FALSE(check_new_read(1));
}

TEST_F(LedgerTest, UnknownWriteMayApplyAfterLaterWrite) {
  write_value(kSession, WriteKind::kStore, Outcome::kUnknown);
  write_value(kSession, WriteKind::kStore, Outcome::kAcknowledged);
  EXPECT_FALSE(check_new_read(0));
  EXPECT_TRUE(check_new_read(1));
}

TEST_F(LedgerTest, UnknownIncrementCountsAtMostOnce) {
  write_value(kGold, WriteKind::kIncrement, Outcome::kUnknown);
  write_value(kGold, WriteKind::kIncrement, Outcome::kAcknowledged);
  for (const int count : {0, 1, 2, 3}) {
    EXPECT_EQ(ledger_.check_counter(kGold, ledger_.get_min_version(kGold), count),
              count == 1 || count == 2);
  }
}

TEST(DatasetTest, KeysHashToTheSlotsOfTheirItems) {
  const Dataset dataset({.item_count = kSlotCount});
  for (Item item = 0; item < kSlotCount; ++item) {
    ASSERT_EQ(get_key_slot(dataset.make_short_key(item)), item);
    ASSERT_EQ(std::string_view(dataset.make_short_key(item)).size(), 16);
  }
}

TEST(DatasetTest, ValueOfAnotherItemIsRejected) {
  const Dataset dataset({.item_count = 8});
  std::string value(51, '\0');
  dataset.write_value(1, 7, value.size(), value.data());
  EXPECT_EQ(dataset.parse_value(1, value.size(), value), 7);
  EXPECT_EQ(dataset.parse_value(2, value.size(), value), std::nullopt);
}

}  // namespace
}  // namespace keelkv::bench
