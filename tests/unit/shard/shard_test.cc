#include <gmock/gmock.h>

#include "shard/outcome_table.h"
#include "unit/shard/scripted_log.h"

namespace keelkv::shard {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

class PrimaryTest : public testing::Test {
 protected:
  PrimaryTest() {
    session_.become_leader();
    writer_.set("key", "old");
    initial_records_ = session_.commit();
    writer_.take_replies();
  }

  ScriptedCopy copy_;
  ScriptedSession& session_ = *copy_.session;
  TestClient writer_{copy_};
  TestClient reader_{copy_};
  std::vector<std::string> initial_records_;
};

TEST_F(PrimaryTest, RepliesLeaveInOrderAsTheirRecordsCommit) {
  writer_.set("a", "1");
  writer_.get("key");
  writer_.set("b", "2");
  EXPECT_EQ(writer_.take_replies(), "");
  session_.commit(1);
  EXPECT_EQ(writer_.take_replies(), "OK old ");
  session_.commit(1);
  EXPECT_EQ(writer_.take_replies(), "OK ");
}

TEST_F(PrimaryTest, GateThatIsNeverEmptyKeepsEveryReply) {
  std::string expected;
  std::string received;
  for (int index = 0; index < 1000; ++index) {
    writer_.set("key", std::to_string(index));
    writer_.get("key");
    expected += fmt::format("OK {} ", index);
    if (index > 10) session_.commit(1);
    received += writer_.take_replies();
  }
  session_.commit();
  EXPECT_EQ(received + writer_.take_replies(), expected);
}

TEST_F(PrimaryTest, ReadWaitsOnlyForAnUncommittedWriteOfItsKey) {
  writer_.set("key", "new");
  reader_.get("other");
  reader_.get("key");
  EXPECT_EQ(reader_.take_replies(), "nil ");
  session_.commit();
  EXPECT_EQ(reader_.take_replies(), "new ");
}

TEST_F(PrimaryTest, ReadOfAnExpiredKeyWaitsForTheLoggedDeletion) {
  writer_.set("key", "new", copy_.now.time_since_epoch() / 1ms + 10);
  session_.commit();
  copy_.now += 20ms;
  reader_.get("key");
  EXPECT_EQ(reader_.take_replies(), "");
  EXPECT_EQ(session_.commit().size(), 1);
  EXPECT_EQ(reader_.take_replies(), "nil ");
}

TEST_F(PrimaryTest, ReadAfterTheLeaseWaitsForAQuorumRound) {
  session_.depose();
  session_.confirm_until(copy_.now + 300ms);
  session_.become_leader();
  copy_.now += 10s;
  reader_.get("key");
  EXPECT_EQ(reader_.take_replies(), "");
  EXPECT_TRUE(session_.was_confirmation_requested);
  session_.confirm_until(copy_.now);
  EXPECT_EQ(reader_.take_replies(), "old ");
}

TEST_F(PrimaryTest, WriteThatTimesOutIsUncertainAndItsReaderIsRefused) {
  writer_.set("key", "new");
  reader_.get("key");
  copy_.advance_time(1499ms);
  EXPECT_EQ(writer_.take_replies() + reader_.take_replies(), "");
  copy_.advance_time(1ms);
  EXPECT_THAT(writer_.take_replies(), StartsWith("-UNCERTAIN"));
  EXPECT_EQ(reader_.take_replies(), "REFUSED ");
}

TEST_F(PrimaryTest, StartedReplicaServesOnlyFromTheEndThatAQuorumHasReported) {
  ScriptedCopy replica;
  ScriptedSession& session = *replica.session;
  TestClient reader(replica);
  std::vector<log::MemberStatus>& members = session.status.members;
  members[0].health = log::MemberHealth::kUnreachable;
  members[1].health = log::MemberHealth::kDamaged;
  session.announce_leader("other");
  session.deliver({""}, false);
  EXPECT_EQ(reader.get("key", Access::kReplicaRead), Admission::kWait);

  members[0].health = log::MemberHealth::kRecovering;
  members[0].end = {1, 1 + initial_records_.size() + 5};  // The next epoch drops the last 5.
  session.deliver(initial_records_, false);
  session.announce_leader("successor");
  EXPECT_EQ(reader.get("key", Access::kReplicaRead), Admission::kWait);
  reader.was_woken = false;
  session.deliver({""}, false);
  EXPECT_TRUE(reader.was_woken);
  reader.get("key", Access::kReplicaRead);
  EXPECT_EQ(reader.take_replies(), "old ");
}

TEST_F(PrimaryTest, DeposedPrimaryLearnsWhichWritesCommitted) {
  writer_.set("key", "adopted");
  writer_.set("key", "lost");
  const std::string adopted_record = session_.uncommitted_records.front();
  session_.depose();
  session_.announce_leader("other");
  EXPECT_EQ(copy_.rollback_count, 1);
  reader_.get("key", Access::kReplicaRead);
  EXPECT_EQ(reader_.take_replies(), "old ");
  EXPECT_EQ(writer_.get("key", Access::kReplicaRead), Admission::kWait);
  EXPECT_EQ(writer_.take_replies(), "");

  session_.deliver({adopted_record}, true);
  EXPECT_EQ(writer_.take_replies(), "OK ");
  session_.deliver({""}, false);
  EXPECT_EQ(writer_.take_replies(), "REFUSED ");
  writer_.get("key", Access::kReplicaRead);
  EXPECT_EQ(writer_.take_replies(), "adopted ");
  EXPECT_EQ(writer_.set("key", "x"), Admission::kNotPrimary);
}

TEST_F(PrimaryTest, LaterTermDoesNotAcknowledgeALostWriteWithTheSameLsn) {
  writer_.set("key", "lost");
  session_.depose();
  session_.become_leader();
  reader_.set("key", "new");
  session_.commit();
  EXPECT_EQ(writer_.take_replies(), "REFUSED ");
}

TEST_F(PrimaryTest, WriteThatASnapshotMayContainIsUncertain) {
  writer_.set("key", "new");
  session_.depose();
  session_.announce_leader("other");
  session_.require_snapshot(100);
  copy_.run_background_work();
  ASSERT_EQ(copy_.requested_snapshot_lsn, 100);
  copy_.shard.get_rebuilder().install_database(std::make_unique<store::Database>(), {2, 100},
                                               nullptr);
  session_.deliver({""}, false);
  copy_.advance_time(2s);
  EXPECT_THAT(writer_.take_replies(), StartsWith("-UNCERTAIN"));
}

TEST_F(PrimaryTest, FullBacklogDelaysAndThenRefusesWritesButNotReads) {
  session_.has_full_backlog = true;
  EXPECT_EQ(writer_.set("key", "new"), Admission::kWait);
  EXPECT_EQ(reader_.get("key"), Admission::kExecute);
  copy_.advance_time(2s);
  EXPECT_TRUE(writer_.was_woken);
  EXPECT_EQ(writer_.set("key", "new"), Admission::kUnavailable);
  EXPECT_TRUE(session_.uncommitted_records.empty());
}

TEST_F(PrimaryTest, WriteIsRefusedOnlyAfterOthersHaveKeptTheBacklogFull) {
  session_.has_full_backlog = true;
  EXPECT_EQ(writer_.set("key", "new"), Admission::kWait);
  copy_.advance_time(1s);
  EXPECT_EQ(writer_.set("key", "new"), Admission::kWait);
  session_.has_full_backlog = false;
  ASSERT_EQ(reader_.set("other", "new"), Admission::kExecute);
  session_.has_full_backlog = true;
  session_.commit();
  EXPECT_EQ(writer_.set("key", "new"), Admission::kWait);
  copy_.advance_time(500ms);
  EXPECT_EQ(writer_.set("key", "new"), Admission::kOverloaded);
  EXPECT_EQ(writer_.set("key", "next"), Admission::kWait);
}

TEST(BacklogLimit, FollowsTheRateOfTheLog) {
  BacklogLimit limit(200ms);
  for (const std::uint64_t bytes_per_second : {500 * kMiB, 5 * kMiB}) {
    for (int round = 0; round < 7; ++round) {
      limit.record_full_backlog();
      limit.record_commit_latency(Duration(1s) * limit.get_bytes() / bytes_per_second);
    }
    EXPECT_NEAR(limit.get_bytes(), 0.2 * bytes_per_second, kKiB);
  }
  for (int round = 0; round < 7; ++round) limit.record_commit_latency(2ms);
  EXPECT_EQ(limit.get_bytes(), BacklogLimit::kInitialBytes);
}

TEST_F(PrimaryTest, HandoverHoldsCommandsUntilTheSuccessorIsKnown) {
  copy_.shard.hand_over("other");
  EXPECT_EQ(session_.successor, "other");
  EXPECT_EQ(reader_.get("key"), Admission::kWait);
  session_.depose();
  EXPECT_EQ(reader_.get("key"), Admission::kWait);
  reader_.was_woken = false;
  session_.announce_leader("other");
  EXPECT_TRUE(reader_.was_woken);
  EXPECT_EQ(reader_.get("key"), Admission::kNotPrimary);
}

TEST_F(PrimaryTest, CommandAboveTheRecordLimitChangesNothing) {
  writer_.set("key", std::string(log::kMaxRecordBytes, 'x'));
  EXPECT_THAT(writer_.take_replies(), HasSubstr("nothing was changed"));
  reader_.get("key");
  EXPECT_EQ(reader_.take_replies(), "old ");
}

TEST_F(PrimaryTest, ActionRunsOnlyIfItsWriteCommits) {
  std::string actions;
  for (const char* name : {"committed", "lost"}) {
    writer_.set("key", name);
    copy_.shard.run_when_released(writer_.last_dependency, [&actions, name] { actions += name; });
  }
  copy_.run_background_work();
  EXPECT_EQ(actions, "");
  session_.commit(1);
  session_.depose();
  copy_.advance_time(2s);
  EXPECT_EQ(actions, "committed");
}

class DivergenceTest : public PrimaryTest {
 protected:
  DivergenceTest() {
    copy_.advance_time(1s);
    digest_records_ = session_.commit();
    replica_.session->announce_leader("other");
  }

  void replay_log() {
    replica_.session->deliver(initial_records_, false);
    replica_.session->deliver(digest_records_, false);
    replica_.run_background_work();
  }

  ScriptedCopy replica_;
  std::vector<std::string> digest_records_;
};

TEST_F(DivergenceTest, DivergedReplicaServesNothingUntilItHasRegainedItsLsn) {
  replica_.session->deliver({"", ""}, false);  // Stands for a record that it failed to apply.
  replica_.session->deliver(digest_records_, false);
  EXPECT_EQ(replica_.shard.get_role(), Role::kLoading);
  replica_.run_background_work();
  replica_.session->deliver(initial_records_, false);
  EXPECT_EQ(replica_.shard.get_role(), Role::kLoading);
  replica_.session->deliver(digest_records_, false);
  EXPECT_EQ(replica_.shard.get_role(), Role::kReplica);
  EXPECT_EQ(replica_.shard.get_divergence_monitor().get_rebuild_count(), 1);
  EXPECT_EQ(replica_.shard.get_divergence_monitor().describe_problem(1), "");
}

TEST_F(DivergenceTest, MismatchThatSurvivesARebuildIsAttributedToThePrimary) {
  digest_records_ = {encode_digest_record(1)};
  replay_log();
  EXPECT_FALSE(replica_.shard.get_divergence_monitor().has_primary_diverged(1));
  replay_log();
  EXPECT_TRUE(replica_.shard.get_divergence_monitor().has_primary_diverged(1));
  EXPECT_EQ(replica_.shard.get_role(), Role::kReplica);
}

}  // namespace
}  // namespace keelkv::shard
