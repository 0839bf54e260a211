// This file tests the arithmetic of a lease, at its holder and at its grantor.
#include <gtest/gtest.h>

#include "log/client/lease_table.h"
#include "log/protocol/lease_grant.h"

namespace keelkv::log {
namespace {

constexpr ProposerId kProposer = 7;
constexpr Epoch kEpoch = 2;
constexpr MonotonicTime kStart{100s};
constexpr MonotonicTime kConfirmerStart{5000s};
constexpr ConfirmerId kFirstId{.run_id = 9, .connection = 1};
constexpr ConfirmerId kSecondId{.run_id = 9, .connection = 2};

class LeaseTest : public testing::Test {
 protected:
  void start(ReadMode read_mode) {
    lease_.emplace(Lease::Options{0, kProposer, read_mode, 300ms, 5s}, kStart);
    lease_->set_membership(kEpoch, {Member{.incarnation = 100}, Member{.incarnation = 200},
                                    Member{.incarnation = 300}});
    if (read_mode != ReadMode::kLease) lease_->bind_confirmer({kFirstId, kConfirmerStart});
    claim_ = *lease_->make_claim(kStart);
  }

  void grant(Incarnation incarnation, Duration send_offset, ReadRound round = 0) {
    lease_->record_grant({.send_time = kStart + send_offset,
                          .incarnation = incarnation,
                          .lease_duration = 300ms,
                          .round = round},
                         claim_);
  }

  bool confirms(Duration send_offset, Duration answer_offset, ConfirmerId id = kFirstId) {
    return lease_->check_confirmation(
        {1, kStart + send_offset, {id, kConfirmerStart + answer_offset}});
  }

  std::optional<Lease> lease_;
  LeaseClaim claim_;
};

TEST_F(LeaseTest, CountsNinetyPercentFromSendTimeOfSecondMember) {
  start(ReadMode::kLease);
  grant(100, 50ms);
  grant(100, 60ms);
  EXPECT_EQ(lease_->get_expiry(), MonotonicTime::min());
  grant(200, 10ms);
  EXPECT_EQ(lease_->get_expiry(), kStart + 280ms);
}

TEST_F(LeaseTest, QuorumRoundIsThatOfSecondMember) {
  start(ReadMode::kQuorum);
  grant(100, 10ms, 8);
  EXPECT_EQ(lease_->get_quorum_round(), 0);
  grant(200, 10ms, 5);
  EXPECT_EQ(lease_->get_quorum_round(), 5);
}

TEST_F(LeaseTest, ConfirmationMustBeWithinSixtyPercentOnBothClocks) {
  start(ReadMode::kConfirmed);
  grant(100, 10ms);
  grant(200, 10ms);
  EXPECT_TRUE(confirms(190ms, 180ms));
  EXPECT_FALSE(confirms(191ms, 0ms));
  EXPECT_FALSE(confirms(0ms, 181ms));
  EXPECT_FALSE(confirms(0ms, 0ms, kSecondId));
}

TEST_F(LeaseTest, GrantsForPreviousConfirmerDoNotCount) {
  start(ReadMode::kConfirmed);
  grant(100, 10ms);
  grant(200, 10ms);
  lease_->bind_confirmer({kSecondId, kConfirmerStart});
  grant(100, 20ms);
  grant(200, 20ms);
  EXPECT_FALSE(confirms(0ms, 0ms, kSecondId));
  claim_ = *lease_->make_claim(kStart);
  grant(100, 30ms);
  grant(200, 30ms);
  EXPECT_TRUE(confirms(0ms, 0ms, kSecondId));
}

TEST_F(LeaseTest, IgnoresOtherIncarnationOtherEpochAndNonVotingMember) {
  start(ReadMode::kLease);
  grant(100, 10ms, 1);
  grant(201, 10ms, 1);
  claim_ = {0, kEpoch - 1, kProposer, true};
  grant(200, 10ms, 1);
  claim_ = {0, kEpoch, kProposer, false};
  grant(200, 10ms, 1);
  EXPECT_EQ(lease_->get_expiry(), MonotonicTime::min());
  EXPECT_EQ(lease_->get_quorum_round(), 0);
}

TEST_F(LeaseTest, StopsExtendingWithoutMajorityAndStopsClaimingWithoutWorker) {
  start(ReadMode::kLease);
  EXPECT_TRUE(lease_->make_claim(kStart + 299ms)->is_binding);
  EXPECT_FALSE(lease_->make_claim(kStart + 300ms)->is_binding);
  EXPECT_FALSE(lease_->make_claim(kStart + 6s));
}

class LeaseGrantTest : public testing::Test {
 protected:
  void SetUp() override { grant_.extend(kStart); }

  bool has_ended(Duration offset, const LeaseEvidence& evidence) const {
    return has_lease_ended(grant_.get_status(kStart + offset), evidence);
  }

  LeaseGrantor grantor_{300ms};
  LeaseGrant grant_{grantor_};
};

TEST_F(LeaseGrantTest, LapsesOnlyOnItsOwnClockAndWithEvidenceForItsLastRenewal) {
  EXPECT_EQ(grant_.get_status(kStart + 99ms).renewal_id, 0);
  const LeaseEvidence evidence{{grant_.get_status(kStart + 100ms).renewal_id}};
  EXPECT_FALSE(has_ended(299ms, evidence));
  EXPECT_FALSE(has_ended(1h, {}));
  EXPECT_TRUE(has_ended(300ms, evidence));
  grant_.extend(kStart + 1s);
  EXPECT_FALSE(has_ended(1h, evidence));
}

TEST_F(LeaseGrantTest, IsRevokedOnlyThroughItsNewestBinding) {
  grant_.bind_confirmer(kEpoch, {2, {kSecondId}});
  grant_.bind_confirmer(kEpoch, {1, {kFirstId}});
  EXPECT_FALSE(grant_.revoke(kFirstId));
  EXPECT_FALSE(has_ended(0ms, {.revoked_confirmer_ids = {kFirstId}}));
  EXPECT_TRUE(has_ended(0ms, {.revoked_confirmer_ids = {kSecondId}}));
  grant_.bind_confirmer(kEpoch + 1, {});
  EXPECT_FALSE(has_ended(0ms, {.revoked_confirmer_ids = {kSecondId}}));
}

TEST(LeaseTable, ReportsPauseBeforeTheKeeperResumes) {
  LeaseTable table;
  const MonotonicTime start_time(1h);
  table.record_renewals(start_time, 120ms);
  EXPECT_EQ(table.get_last_pause_time(start_time + 100ms), MonotonicTime::min());
  EXPECT_EQ(table.get_last_pause_time(start_time + 700ms), start_time + 700ms);
  table.record_renewals(start_time + 705ms, 120ms);
  EXPECT_EQ(table.get_last_pause_time(start_time + 720ms), start_time + 705ms);
}

}  // namespace
}  // namespace keelkv::log
