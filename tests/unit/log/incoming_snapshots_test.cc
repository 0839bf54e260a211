#include "log/node/incoming_snapshots.h"

#include <gtest/gtest.h>

namespace keelkv::log {
namespace {

constexpr std::uint64_t kOlderFileId = 1;
constexpr std::uint64_t kNewerFileId = 2;
constexpr MonotonicTime kStartTime{1h};

class TwoIncomingSnapshots : public testing::Test {
 protected:
  void SetUp() override {
    snapshots_.add_snapshot(kOlderFileId, 0, kStartTime);
    snapshots_.record_progress(kOlderFileId, kGiB, kStartTime);
    snapshots_.add_snapshot(kNewerFileId, 0, kStartTime);
  }

  IncomingSnapshots snapshots_;
};

TEST_F(TwoIncomingSnapshots, NewerOneDoesNotDisplaceOneThatProgresses) {
  EXPECT_FALSE(snapshots_.is_outpaced(kOlderFileId, kStartTime));
  EXPECT_TRUE(snapshots_.is_outpaced(kNewerFileId, kStartTime));
  snapshots_.remove_snapshot(kOlderFileId);
  EXPECT_FALSE(snapshots_.is_outpaced(kNewerFileId, kStartTime));
}

TEST_F(TwoIncomingSnapshots, StalledOneBlocksNothing) {
  const MonotonicTime now = kStartTime + IncomingSnapshots::kStallTimeout;
  EXPECT_FALSE(snapshots_.is_outpaced(kNewerFileId, now));
  snapshots_.record_progress(kNewerFileId, 2 * kGiB, now);
  EXPECT_TRUE(snapshots_.is_outpaced(kOlderFileId, now));
}

TEST_F(TwoIncomingSnapshots, StalledOneIsSupersededOnlyByARunningOne) {
  const MonotonicTime now = kStartTime + IncomingSnapshots::kStallTimeout;
  EXPECT_FALSE(snapshots_.is_superseded(kOlderFileId, kStartTime));
  EXPECT_FALSE(snapshots_.is_superseded(kOlderFileId, now));
  snapshots_.record_progress(kNewerFileId, 1, now);
  EXPECT_TRUE(snapshots_.is_superseded(kOlderFileId, now));
  EXPECT_FALSE(snapshots_.is_superseded(kNewerFileId, now));
}

TEST_F(TwoIncomingSnapshots, VerificationIsNoStall) {
  snapshots_.mark_complete(kOlderFileId);
  EXPECT_TRUE(snapshots_.is_outpaced(kNewerFileId, kStartTime + 1min));
}

TEST_F(TwoIncomingSnapshots, OtherShardsDoNotCompete) {
  snapshots_.add_snapshot(3, 1, kStartTime);
  EXPECT_FALSE(snapshots_.is_outpaced(3, kStartTime));
}

}  // namespace
}  // namespace keelkv::log
