#include "base/reservation_ledger.h"

#include <gtest/gtest.h>

namespace keelkv {
namespace {

using enum ReservationDecision;
using enum ReservationRequest::Action;

class ReservationLedgerTest : public testing::Test {
 protected:
  // A lower ID stands for an older write.
  ReservationDecision send_request(ReservationRequest request) {
    request.start_time = static_cast<UnixMilliseconds>(request.id);
    return ledger_.handle_request(request, capacity_, now_);
  }

  ReservationLedger ledger_;
  ReservationLedger::Capacity capacity_{.free_bytes = 100, .removal_margin_bytes = 10};
  MonotonicTime now_;
};

TEST_F(ReservationLedgerTest, OlderWriteWaitsWhileTheYoungerOneIsRefused) {
  ASSERT_EQ(send_request({.id = 1, .total_bytes = 50}), kGranted);
  ASSERT_EQ(send_request({.id = 2, .total_bytes = 50}), kGranted);
  EXPECT_EQ(send_request({.id = 1, .total_bytes = 60}), kContended);
  EXPECT_EQ(send_request({.id = 2, .total_bytes = 60}), kRefused);
  send_request({.id = 2, .action = kAbort});
  EXPECT_EQ(send_request({.id = 1, .total_bytes = 60}), kGranted);
  EXPECT_EQ(send_request({.id = 1, .total_bytes = 101}), kRefused);
}

TEST_F(ReservationLedgerTest, UsedBytesDoNotCountTwice) {
  ASSERT_EQ(send_request({.id = 1, .total_bytes = 80}), kGranted);
  capacity_.free_bytes = 30;
  EXPECT_EQ(send_request({.id = 1, .total_bytes = 100, .used_bytes = 70}), kGranted);
  EXPECT_EQ(send_request({.id = 2, .total_bytes = 1}), kRefused);
}

TEST_F(ReservationLedgerTest, ReservationEndsAfterItsCommitOrItsLease) {
  ASSERT_EQ(send_request({.id = 1, .total_bytes = 100}), kGranted);
  send_request({.id = 1, .total_bytes = 100, .action = kCommit});
  EXPECT_EQ(send_request({.id = 2, .total_bytes = 100}), kContended);
  now_ += ReservationLedger::kSettlingDuration;
  EXPECT_EQ(send_request({.id = 2, .total_bytes = 100}), kGranted);
  EXPECT_EQ(send_request({.id = 3, .total_bytes = 100}), kRefused);
  now_ += ReservationLedger::kLeaseDuration;
  EXPECT_EQ(send_request({.id = 3, .total_bytes = 100}), kGranted);
}

TEST_F(ReservationLedgerTest, OnlyARemovalFitsIntoAFullNode) {
  capacity_.free_bytes = -5;
  EXPECT_EQ(send_request({.id = 1, .total_bytes = 1}), kRefused);
  EXPECT_EQ(send_request({.id = 2, .total_bytes = 10, .is_removal = true}), kGranted);
}

TEST(LentMemory, DelaysAReservationButNeverRefusesIt) {
  ReservationLedger ledger;
  const ReservationRequest request{.id = 1, .total_bytes = 60};
  const ReservationLedger::Capacity capacity{.free_bytes = 100, .lent_bytes = 50};
  const MonotonicTime now(1s);
  EXPECT_EQ(ledger.handle_request(request, capacity, now), ReservationDecision::kContended);
  EXPECT_EQ(ledger.handle_request(request, capacity, now + ReservationLedger::kPreemptionTimeout),
            ReservationDecision::kGranted);
}

}  // namespace
}  // namespace keelkv
