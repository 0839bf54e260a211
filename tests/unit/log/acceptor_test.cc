#include "log/protocol/acceptor.h"

#include <gtest/gtest.h>

#include "log/storage/disk_storage.h"
#include "support/simulated_disk.h"

namespace keelkv::log {
namespace {

constexpr ShardId kShardId = 3;
constexpr Duration kLeaseDuration = 300ms;
constexpr ProposerId kProposerX = 11;
constexpr ProposerId kProposerY = 12;

std::string make_entry(Epoch epoch, Lsn lsn) {
  return encode_entry(epoch, lsn, 0, std::array{std::string_view("record")});
}

// The acceptor under test is the member with index 0.
class AcceptorTest : public testing::Test {
 protected:
  void SetUp() override {
    open_storage();
    membership_ = {Member{{node_name_, "a"}, storage_->get_incarnation()},
                   Member{{"log-b", "b"}, 200}, Member{{"log-c", "c"}, 300}};
    acceptor_->create_log(membership_);
  }

  void open_storage() {
    storage_ = DiskStorage::open(disk_, executor_, *proof_,
                                 {.seed = ++start_count_, .journal_bytes = 64 * kKiB})
                   .value();
    acceptor_.emplace(kShardId, node_name_, lease_grantor_, *storage_);
  }

  void restart(bool is_reboot) {
    storage_->flush();
    executor_.run_until_idle();
    storage_.reset();
    if (is_reboot) proof_.emplace();
    open_storage();
    ASSERT_TRUE(acceptor_->load(now_));
  }

  // The proposer has timed the lease too, so only the acceptor's own clock decides.
  bool promise(Epoch epoch, ProposerId proposer, const Membership& membership) {
    Prepare prepare{epoch, proposer, membership, membership};
    prepare.lease_evidence.lapsed_renewal_ids = {acceptor_->get_status(now_).lease.renewal_id};
    return acceptor_->promise(prepare, now_);
  }

  bool promise(Epoch epoch, ProposerId proposer) { return promise(epoch, proposer, membership_); }

  bool accept_leader(Epoch epoch, ProposerId proposer, Position base = {}) {
    return acceptor_->accept_leader({epoch, proposer, "data", membership_, 0, base, base}, now_);
  }

  bool append(Epoch epoch, Position previous, Lsn commit_lsn = 0) {
    return acceptor_->append({epoch, previous, commit_lsn}, make_entry(epoch, previous.lsn + 1));
  }

  void write_three_records_in_first_epoch() {
    ASSERT_TRUE(accept_leader(1, kProposerX));
    ASSERT_TRUE(append(1, {0, 0}) && append(1, {1, 1}) && append(1, {1, 2}, 1));
  }

  bool grants_lease(Epoch epoch, ProposerId proposer) {
    const auto grant = acceptor_->renew_lease({kShardId, epoch, proposer, true}, now_);
    return grant && grant->is_binding;
  }

  Position get_end() const { return acceptor_->get_log()->get_end(); }

  const std::string node_name_ = "log-a";
  LeaseGrantor lease_grantor_{kLeaseDuration};
  SimulatedFileSystem disk_;
  SimulatedDiskExecutor executor_;
  std::optional<RestartProof> proof_{std::in_place};
  std::uint64_t start_count_ = 0;
  std::unique_ptr<DiskStorage> storage_;
  std::optional<Acceptor> acceptor_;
  Membership membership_;
  MonotonicTime now_{10s};
};

TEST_F(AcceptorTest, PromisesEachEpochToOneProposer) {
  EXPECT_TRUE(promise(2, kProposerX));
  now_ += kLeaseDuration;
  EXPECT_TRUE(promise(2, kProposerX));
  EXPECT_FALSE(promise(2, kProposerY));
  EXPECT_FALSE(promise(1, kProposerY));
  EXPECT_TRUE(promise(3, kProposerY));
}

TEST_F(AcceptorTest, LeaseBlocksOnlyOtherProposers) {
  ASSERT_TRUE(accept_leader(1, kProposerX));
  now_ += kLeaseDuration - 1ns;
  EXPECT_FALSE(promise(2, kProposerY));
  EXPECT_TRUE(promise(2, kProposerX));
  EXPECT_TRUE(grants_lease(1, kProposerX));
}

TEST_F(AcceptorTest, RestartWaitsOutOneLease) {
  ASSERT_TRUE(accept_leader(1, kProposerX));
  now_ += 1h;
  restart(false);
  EXPECT_FALSE(promise(2, kProposerY));
  now_ += kLeaseDuration;
  EXPECT_TRUE(promise(2, kProposerY));
}

TEST_F(AcceptorTest, ReleaseIsFinalForItsEpochAndSparesLaterOnes) {
  ASSERT_TRUE(accept_leader(1, kProposerX));
  EXPECT_TRUE(acceptor_->release_lease({1, kProposerX}));
  EXPECT_FALSE(grants_lease(1, kProposerX));
  ASSERT_TRUE(promise(2, kProposerX));
  EXPECT_FALSE(acceptor_->release_lease({1, kProposerX}));
  EXPECT_FALSE(promise(3, kProposerY));
}

TEST_F(AcceptorTest, OldEpochGetsNoLeaseAfterAnotherProposerHadPromise) {
  ASSERT_TRUE(accept_leader(1, kProposerX));
  now_ += kLeaseDuration;
  ASSERT_TRUE(promise(2, kProposerY));
  now_ += kLeaseDuration;
  ASSERT_TRUE(promise(3, kProposerX));
  EXPECT_FALSE(grants_lease(1, kProposerX));
}

TEST_F(AcceptorTest, PromiseFencesOldLeader) {
  write_three_records_in_first_epoch();
  now_ += kLeaseDuration;
  ASSERT_TRUE(promise(2, kProposerY));
  EXPECT_FALSE(append(1, {1, 3}));
  EXPECT_FALSE(accept_leader(1, kProposerX));
  EXPECT_EQ(get_end(), (Position{1, 3}));
}

TEST_F(AcceptorTest, RejectsGapAndCorruptEntry) {
  write_three_records_in_first_epoch();
  EXPECT_FALSE(append(1, {1, 4}));
  std::string entry = make_entry(1, 4);
  entry.back() ^= 1;
  EXPECT_FALSE(acceptor_->append({1, {1, 3}}, entry));
  EXPECT_EQ(get_end(), (Position{1, 3}));
}

TEST_F(AcceptorTest, LateDuplicateTruncatesNothing) {
  write_three_records_in_first_epoch();
  EXPECT_TRUE(accept_leader(1, kProposerX));
  EXPECT_TRUE(append(1, {1, 1}));
  EXPECT_EQ(get_end(), (Position{1, 3}));
}

TEST_F(AcceptorTest, TruncatesAtEpochMismatch) {
  write_three_records_in_first_epoch();
  ASSERT_TRUE(accept_leader(2, kProposerY, {1, 1}));
  EXPECT_EQ(get_end(), (Position{1, 3}));
  EXPECT_TRUE(append(2, {1, 1}));
  EXPECT_EQ(get_end(), (Position{2, 2}));
}

TEST_F(AcceptorTest, CommitsOnlyPrefixKnownToMatch) {
  write_three_records_in_first_epoch();
  ASSERT_TRUE(accept_leader(2, kProposerY, {2, 3}));
  EXPECT_EQ(acceptor_->get_commit_lsn(), 1);
  EXPECT_EQ(acceptor_->get_catch_up_lsn(), 3);
}

TEST_F(AcceptorTest, RefusesProposerThatMissesNewerMember) {
  const Membership old_membership = membership_;
  membership_[1] = {{"log-b", "b"}, 201, 1};
  ASSERT_TRUE(accept_leader(1, kProposerX));
  now_ += kLeaseDuration;
  EXPECT_FALSE(promise(5, kProposerY, old_membership));
  EXPECT_TRUE(promise(5, kProposerY));
}

TEST_F(AcceptorTest, RebootedMemberVotesOnlyWithEpochRecordOfLeaderThatNamesIt) {
  write_three_records_in_first_epoch();
  restart(true);
  EXPECT_FALSE(acceptor_->is_voting());
  EXPECT_FALSE(accept_leader(1, kProposerX));

  membership_[0] = {membership_[0].node, storage_->get_incarnation(), 2};
  ASSERT_TRUE(accept_leader(2, kProposerX, {1, 3}));
  EXPECT_FALSE(grants_lease(2, kProposerX));
  ASSERT_TRUE(append(2, {1, 3}));
  EXPECT_TRUE(grants_lease(2, kProposerX));
  restart(false);
  EXPECT_TRUE(acceptor_->is_voting());
}

TEST_F(AcceptorTest, InstallsOnlySnapshotThatLeaderKnowsAsCommitted) {
  ASSERT_TRUE(accept_leader(2, kProposerX, {1, 5}));
  ASSERT_TRUE(storage_->find_log(kShardId)->store_snapshot({.file_id = 1, .position = {1, 9}}));
  acceptor_->install_snapshot();
  EXPECT_EQ(get_end(), Position{});
  ASSERT_TRUE(accept_leader(2, kProposerX, {1, 9}));
  acceptor_->install_snapshot();
  EXPECT_EQ(acceptor_->get_log()->get_start(), (Position{1, 9}));
}

TEST_F(AcceptorTest, StoresReportedCommitOnFullDisk) {
  disk_.set_capacity(disk_.get_used_bytes());
  storage_->tick();
  executor_.run_until_idle();
  ASSERT_FALSE(storage_->can_append(0));
  acceptor_->record_reported_commit({1, 100});
  restart(/*is_reboot=*/false);
  EXPECT_EQ(acceptor_->get_status(now_).latest_commit, (Position{1, 100}));
}

TEST_F(AcceptorTest, IgnoresDeletionByEarlierLeader) {
  ASSERT_TRUE(accept_leader(4, kProposerX));
  acceptor_->delete_log({.leader_epoch = 3});
  EXPECT_TRUE(acceptor_->is_voting());
}

TEST_F(AcceptorTest, FormerMemberStaysFencedAfterItsLogIsDeleted) {
  write_three_records_in_first_epoch();
  Membership new_membership = membership_;
  new_membership[0] = {{"log-a2", "a"}, 400, 5, 5};
  acceptor_->delete_log({5, new_membership});
  restart(false);
  EXPECT_EQ(get_end(), Position{});
  EXPECT_EQ(acceptor_->get_state().membership, new_membership);
  EXPECT_FALSE(accept_leader(1, kProposerX));
  EXPECT_FALSE(promise(9, kProposerY));
}

}  // namespace
}  // namespace keelkv::log
