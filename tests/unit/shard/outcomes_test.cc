#include "base/injection.h"
#include "shard/kept_replies.h"
#include "shard/outcome_keeper.h"
#include "shard/record.h"
#include "unit/shard/scripted_log.h"

namespace keelkv::shard {
namespace {

constexpr OriginId kOriginId = 0xABCD;
constexpr Slot kSlot = 7;
constexpr Slot kOtherSlot = 9000;
constexpr Stamp kFirstStamp = 1'000'000'000;

RequestIdentity make_request(Stamp offset, Slot slot = kSlot, ClientId client_id = 1) {
  return {.stamp = kFirstStamp + offset, .client_id = client_id, .slot = slot};
}

RequestIdentity make_resend(Stamp offset, Slot slot = kSlot, ClientId client_id = 1) {
  RequestIdentity request = make_request(offset, slot, client_id);
  request.is_resend = true;
  return request;
}

// Represents the executor of one path. Its writes have the reply that the test passes.
class TestPath final : private OutcomeRecorder::Owner, private ReplyGate::Owner, ReceiptSource {
 public:
  TestPath(ScriptedCopy& copy, Path path, OriginId origin_id = kOriginId)
      : recorder(copy.shard, origin_id, path, *this), copy_(copy) {
    gate_.set_receipt_source(*this);
  }

  Decision check_once(const RequestIdentity& request, bool may_write = true) {
    copy_.shard.refresh_time();
    return recorder.check_request(request, may_write, gate_);
  }

  // Commits the log if the request waits for its fence.
  Decision check(const RequestIdentity& request, bool may_write = true) {
    const Decision decision = check_once(request, may_write);
    if (decision.verdict != Verdict::kWait) return decision;
    std::ranges::move(copy_.session->commit(), std::back_inserter(committed_records));
    return check_once(request, may_write);
  }

  // Returns the stored reply, or the number of the verdict.
  std::string resend(const RequestIdentity& request) {
    const Decision decision = check(request);
    return decision.verdict == Verdict::kStoredReply ? std::string(decision.reply)
                                                     : describe(decision.verdict);
  }

  static std::string describe(Verdict verdict) {
    return fmt::format("verdict {}", std::to_underlying(verdict));
  }

  void write(const RequestIdentity& request, const std::string& reply) {
    write(request, reply, [&](store::Transaction& transaction) {
      store::Key key = transaction.open_token(request.slot, "key");
      transaction.set_string(key, std::to_string(request.stamp));
    });
  }

  void write(const RequestIdentity& request, const std::string& reply,
             absl::FunctionRef<void(store::Transaction&)> change_data) {
    ASSERT_EQ(check(request).verdict, Verdict::kExecute);
    request_ = request;
    const Operation operation{Access::kWrite, request.slot};
    ASSERT_EQ(copy_.shard.admit(gate_, operation), Admission::kExecute);
    copy_.shard.execute(gate_, operation, [&](store::Transaction& transaction) {
      change_data(transaction);
      gate_.get_buffer() += reply;
    });
  }

  void read(const RequestIdentity& request, const std::string& reply, std::uint8_t outcome = 0) {
    ASSERT_EQ(check(request, /*may_write=*/false).verdict, Verdict::kExecute);
    recorder.keep_reply(request, reply, outcome);
  }

  ReplyStorage reply_storage = ReplyStorage::kWithinSoftLimits;
  bool has_ended = false;
  bool was_woken = false;
  std::vector<std::string> committed_records;
  OutcomeRecorder recorder;

 private:
  void handle_path_end(OutcomeRecorder& /*recorder*/) override { has_ended = true; }
  void handle_gate_wakeup() override { was_woken = true; }
  void write_failed_reply(const FailedReply& /*reply*/, std::string& /*output*/) override {}
  void write_receipt(std::string_view reply, std::string& output) override {
    recorder.write_receipt(request_, reply, output, reply_storage);
  }

  ScriptedCopy& copy_;
  ReplyGate gate_{*this};
  RequestIdentity request_;
};

const std::string kExecute = TestPath::describe(Verdict::kExecute);
const std::string kUncertain = TestPath::describe(Verdict::kUncertain);

class OutcomesTest : public testing::Test {
 protected:
  OutcomesTest() { session_.become_leader(); }

  // Lets the periodic work log its records, and commits them.
  static void advance_time(ScriptedCopy& copy, Duration duration) {
    for (int step = 0; step < 40; ++step) {
      copy.advance_time(duration / 40);
      copy.session->commit();
    }
  }

  static void move_slot(ScriptedCopy& source, ScriptedCopy& target, MoveId move_id) {
    const auto is_finished = [&] {
      return source.shard.get_slot_ownership().get_state().finished.attempt.move_id == move_id;
    };
    for (int round = 0; round < 1000 && !is_finished(); ++round) {
      source.shard.start_slot_move({move_id, target.shard.get_id(), {{kSlot, kSlot}}});
      for (ScriptedCopy* copy : {&source, &target}) {
        copy->session->commit();
        copy->advance_time(20ms);
        for (const std::string& message : std::exchange(copy->sent_messages, {}))
          (copy == &source ? target : source).shard.handle_move_message(message);
      }
    }
    ASSERT_TRUE(is_finished());
  }

  const OutcomeTable& get_table() { return copy_.shard.get_outcomes().get_table(); }

  ScriptedCopy copy_{0, {{0, kSlotCount - 2}}};
  ScriptedSession& session_ = *copy_.session;
};

TEST_F(OutcomesTest, FirstRequestOfAPathWaitsUntilItsFenceHasCommitted) {
  TestPath path(copy_, {0, 1});
  EXPECT_TRUE(session_.uncommitted_records.empty());
  EXPECT_EQ(path.check_once(make_request(1), /*may_write=*/false).verdict, Verdict::kWait);
  EXPECT_EQ(path.check_once(make_request(2, kSlot, 2)).verdict, Verdict::kWait);
  const std::vector<std::string> records = session_.commit();
  ASSERT_EQ(records.size(), 1);
  EXPECT_FALSE(decode_record(records[0]).is_write());
  EXPECT_TRUE(path.was_woken);
  EXPECT_EQ(path.check_once(make_request(1)).verdict, Verdict::kExecute);
}

TEST_F(OutcomesTest, ResendGetsTheReplyOfAWriteThatWasUncommittedAtItsArrival) {
  TestPath first(copy_, {0, 1});
  first.write(make_request(1), "one");
  const std::weak_ptr<const void> permit = first.recorder.get_write_permit();
  TestPath second(copy_, {0, 2});
  EXPECT_EQ(second.resend(make_resend(1)), "one");
  EXPECT_EQ(second.resend(make_resend(2)), kExecute);
  EXPECT_TRUE(first.has_ended);
  EXPECT_TRUE(permit.expired());
  EXPECT_EQ(first.check(make_request(2)).verdict, Verdict::kEndStream);
}

TEST_F(OutcomesTest, LowerPathIsRefusedAlsoInALaterTerm) {
  TestPath(copy_, {2, 5}).write(make_request(1), "one");
  session_.depose();
  EXPECT_EQ(TestPath(copy_, {2, 6}).recorder.get_status(), Verdict::kEndStream);
  session_.become_leader();
  EXPECT_EQ(TestPath(copy_, {2, 4}).check(make_request(1)).verdict, Verdict::kEndStream);
  EXPECT_EQ(TestPath(copy_, {1, 9}).check(make_request(1)).verdict, Verdict::kSuperseded);
  EXPECT_EQ(TestPath(copy_, {1, 1}, kOriginId + 1).resend(make_resend(1)), kExecute);
}

TEST_F(OutcomesTest, ReceiptIsLostWithItsRecord) {
  TestPath first(copy_, {0, 1});
  first.write(make_request(1), "one");
  first.write(make_request(2), "two");
  session_.commit(1);
  session_.depose();
  EXPECT_TRUE(first.has_ended);
  session_.become_leader();
  TestPath second(copy_, {0, 2});
  EXPECT_EQ(second.resend(make_resend(1)), "one");
  EXPECT_EQ(second.resend(make_resend(2)), kExecute);
}

TEST_F(OutcomesTest, ReceiptCarriesOnlyTheUnacknowledgedRepliesOfItsClientAndSlot) {
  TestPath first(copy_, {0, 1});
  first.read(make_request(1), "acknowledged");
  first.read(make_request(2), "read", /*outcome=*/3);
  first.read(make_request(3, kOtherSlot), "other slot");
  first.read(make_request(4, kSlot, /*client_id=*/2), "other client");
  RequestIdentity write = make_request(5);
  write.client_end_stamp = kFirstStamp + 2;
  first.write(write, "one");
  first.write(make_request(6), "two");
  EXPECT_EQ(session_.uncommitted_records.back().find("read"), std::string::npos);

  TestPath second(copy_, {0, 2});
  EXPECT_EQ(second.check(make_resend(1)).verdict, Verdict::kOutOfOrder);
  EXPECT_EQ(second.resend(make_resend(2)), "read");
  EXPECT_EQ(second.check(make_resend(2)).outcome, 3);
  EXPECT_EQ(second.resend(make_resend(3, kOtherSlot)), kExecute);
  EXPECT_EQ(second.resend(make_resend(4, kSlot, 2)), kExecute);
}

TEST_F(OutcomesTest, RequestThatSpansSlotsIsOrderedWithAllSlots) {
  const auto make_spanning = [](RequestIdentity request) {
    request.spans_slots = true;
    return request;
  };
  TestPath first(copy_, {0, 1});
  first.read(make_spanning(make_request(1)), "first read");
  first.read(make_spanning(make_request(2, kOtherSlot)), "second read");
  first.write(make_spanning(make_request(4, kOtherSlot + 1)), "write");
  TestPath second(copy_, {0, 2});
  EXPECT_EQ(second.resend(make_spanning(make_resend(1))), "first read");
  EXPECT_EQ(second.resend(make_spanning(make_resend(2, kOtherSlot))), "second read");
  EXPECT_EQ(second.check(make_spanning(make_resend(3))).verdict, Verdict::kOutOfOrder);
}

TEST_F(OutcomesTest, WriteThatFollowsAllSlotsCarriesEachReplyOfItsClientOnce) {
  const auto make_following = [](RequestIdentity request) {
    request.follows_all_slots = true;
    return request;
  };
  TestPath first(copy_, {0, 1});
  first.read(make_request(1, kOtherSlot), "other slot");
  first.read(make_request(2, kOtherSlot, /*client_id=*/2), "other client");
  first.read(make_request(3), "own slot");
  first.write(make_request(4), "one");
  first.write(make_following(make_request(6)), "two");
  EXPECT_EQ(session_.uncommitted_records.back().find("own slot"), std::string::npos);
  first.write(make_following(make_request(7)), "three");
  EXPECT_EQ(session_.uncommitted_records.back().find("other slot"), std::string::npos);

  TestPath second(copy_, {0, 2});
  EXPECT_EQ(second.resend(make_resend(1, kOtherSlot)), "other slot");
  EXPECT_EQ(second.resend(make_resend(2, kOtherSlot, 2)), kExecute);
  // Another shard may have redirected this request, which must not be refused.
  EXPECT_EQ(second.resend(make_following(make_resend(5, kOtherSlot))), kExecute);
}

TEST(KeptRepliesTest, ReplyOfASlotThatIsNoLongerServedCannotBeCarried) {
  KeptReplies replies;
  RequestIdentity read = make_request(1, kOtherSlot);
  RequestIdentity write = make_request(2);
  read.spans_slots = write.spans_slots = true;
  replies.keep_reply(read, "read", /*outcome=*/0);
  EXPECT_TRUE(replies.can_carry(write, {}, kKiB, SlotSet().set()));
  EXPECT_FALSE(replies.can_carry(write, {}, kKiB, SlotSet().set(kSlot)));
  write.client_end_stamp = write.stamp;
  EXPECT_TRUE(replies.can_carry(write, {}, kKiB, SlotSet().set(kSlot)));
}

TEST_F(OutcomesTest, PartsOfOneRequestHaveSeparateReceipts) {
  TestPath(copy_, {0, 1}).write(make_request(1), "one");
  TestPath second(copy_, {0, 2});
  EXPECT_EQ(second.resend(make_resend(1, kOtherSlot)), kExecute);
}

TEST_F(OutcomesTest, WriteBehindALargeReplyWaitsForItsAcknowledgement) {
  TestPath path(copy_, {0, 1});
  path.read(make_request(2), std::string(100 * kKiB, 'x'));
  EXPECT_EQ(path.check(make_request(3)).verdict, Verdict::kAwaitAcknowledgement);
  EXPECT_EQ(path.check(make_request(3), /*may_write=*/false).verdict, Verdict::kExecute);
  EXPECT_EQ(path.check(make_request(4, kOtherSlot)).verdict, Verdict::kExecute);
  path.recorder.acknowledge({.end_stamp = kFirstStamp + 3, .pending_stamps = {kFirstStamp + 1}});
  EXPECT_EQ(path.check(make_request(3)).verdict, Verdict::kExecute);
}

TEST_F(OutcomesTest, KeptRepliesAreBoundedAndOnlyTheirClientWaitsForThem) {
  TestPath path(copy_, {0, 1});
  path.read(make_request(1), "evicted");
  for (Stamp offset = 2; offset < 5000; ++offset)
    path.read(make_request(offset, kOtherSlot, /*client_id=*/2), std::string(kKiB, 'x'));
  EXPECT_LT(path.recorder.get_memory_bytes(), 2 * kMiB);
  EXPECT_EQ(path.check(make_request(5000)).verdict, Verdict::kAwaitAcknowledgement);
  EXPECT_EQ(path.check(make_request(5001, kSlot, /*client_id=*/3)).verdict, Verdict::kExecute);
  path.recorder.acknowledge({.end_stamp = kFirstStamp + 2});
  EXPECT_EQ(path.check(make_request(5000)).verdict, Verdict::kExecute);
}

TEST_F(OutcomesTest, LargeRepliesOutlastTheTermAndDisplaceNoOrdinaryOne) {
  TestPath first(copy_, {0, 1});
  first.write(make_request(1), std::string(2 * kMiB, 'x'));
  session_.commit();
  first.write(make_request(2), std::string(2 * kMiB, 'y'));
  first.write(make_request(3), std::string(2 * kMiB, 'z'));  // The limit for all is 4 MiB.
  first.write(make_request(4), std::string(kKiB, 'x'));
  session_.commit();
  session_.depose();
  session_.become_leader();
  TestPath second(copy_, {0, 2});
  EXPECT_TRUE(second.resend(make_resend(1)) == std::string(2 * kMiB, 'x'));
  EXPECT_TRUE(second.resend(make_resend(2)) == std::string(2 * kMiB, 'y'));
  EXPECT_EQ(second.resend(make_resend(3)), kUncertain);
  EXPECT_EQ(second.resend(make_resend(4)).size(), kKiB);
  second.recorder.acknowledge({.end_stamp = kFirstStamp + 2});
  second.write(make_request(5), "small");
  session_.commit();
  EXPECT_EQ(get_table().count_large_bytes(), 2 * kMiB);
}

TEST_F(OutcomesTest, ReplyThatIsTooLargeForItsReceiptLastsOnlyForTheTerm) {
  copy_.import_headroom_bytes = 4 * kMiB;
  TestPath first(copy_, {0, 1});
  first.write(make_request(1), std::string(2 * kMiB, 'x'));
  session_.status.space_level = SpaceLevel::kLow;
  first.write(make_request(2), std::string(kKiB, 'x'));
  first.write(make_request(3), "small");
  for (const std::string& record : session_.commit()) EXPECT_LT(record.size(), 100);
  TestPath second(copy_, {0, 2});
  EXPECT_EQ(second.resend(make_resend(1)).size(), 2 * kMiB);
  EXPECT_EQ(second.resend(make_resend(2)).size(), kKiB);
  session_.depose();
  session_.become_leader();
  TestPath third(copy_, {0, 3});
  EXPECT_EQ(third.resend(make_resend(1)), kUncertain);
  EXPECT_EQ(third.resend(make_resend(2)), kUncertain);
  EXPECT_EQ(third.resend(make_resend(3)), "small");
}

TEST_F(OutcomesTest, OmittedRepliesAreBoundedAndEndWithTheirAcknowledgement) {
  const OutcomeKeeper& keeper = copy_.shard.get_outcomes();
  copy_.import_headroom_bytes = 0;
  TestPath path(copy_, {0, 1});
  for (Stamp offset = 1; offset <= 5; ++offset)
    path.write(make_request(offset), std::string(3 * kMiB, 'x'));
  EXPECT_EQ(keeper.get_memory_bytes() / kMiB, 6);
  path.recorder.acknowledge({.end_stamp = kFirstStamp + 6, .pending_stamps = {kFirstStamp + 2}});
  EXPECT_EQ(keeper.get_memory_bytes() / kMiB, 3);
}

TEST_F(OutcomesTest, ReplyThatDoesNotFitIntoItsRecordLastsForTheTerm) {
  TestPath first(copy_, {0, 1});
  first.reply_storage = ReplyStorage::kNever;
  first.write(make_request(1), std::string(2 * kMiB, 'x'));
  for (const std::string& record : session_.commit()) EXPECT_LT(record.size(), 100);
  EXPECT_EQ(TestPath(copy_, {0, 2}).resend(make_resend(1)).size(), 2 * kMiB);
}

TEST_F(OutcomesTest, ClientHasOneRequiredReplyAboveTheSoftLimit) {
  const std::string reply(600 * kKiB, 'x');
  TestPath path(copy_, {0, 1});
  path.reply_storage = ReplyStorage::kAlways;
  for (Stamp offset = 1; offset <= 5; ++offset) {  // The soft limit of an origin is 2 MiB.
    ASSERT_EQ(path.check(make_request(offset)).verdict, Verdict::kExecute);
    ASSERT_TRUE(path.recorder.has_reply_space(make_request(offset), reply.size()));
    path.write(make_request(offset), reply);
    session_.commit();
  }
  EXPECT_FALSE(path.recorder.has_reply_space(make_request(6), reply.size()));
  EXPECT_TRUE(path.recorder.has_reply_space(make_request(7, kSlot, /*client_id=*/2), reply.size()));
  path.recorder.acknowledge({.end_stamp = kFirstStamp + 5});
  copy_.advance_time(Shard::kTickInterval);
  session_.commit();
  EXPECT_TRUE(path.recorder.is_reply_within_soft_limits(reply.size()));
  session_.depose();
  session_.become_leader();
  EXPECT_TRUE(TestPath(copy_, {0, 2}).resend(make_resend(5)) == reply);
}

TEST_F(OutcomesTest, RequiredRepliesOfACrashedOriginLeaveSpaceForOthers) {
  const auto fill_table = [&](OriginId origin_id, std::size_t reply_bytes) {
    TestPath path(copy_, {0, 1}, origin_id);
    path.reply_storage = ReplyStorage::kAlways;
    for (Stamp offset = 1;; ++offset) {
      const RequestIdentity request = make_request(offset, kSlot, /*client_id=*/offset);
      path.check(request);
      if (!path.recorder.has_reply_space(request, reply_bytes)) return offset - 1;
      path.write(request, std::string(reply_bytes, 'x'));
      session_.commit();
    }
  };
  EXPECT_EQ(fill_table(kOriginId, 7 * kMiB), 1);
  EXPECT_EQ(fill_table(kOriginId + 1, 2 * kMiB), 2);
  EXPECT_GT(fill_table(kOriginId + 2, 100 * kKiB), 0);
  advance_time(copy_, 2s);
  EXPECT_EQ(get_table().get_origin_count(), 3);
}

TEST_F(OutcomesTest, AcknowledgementsOfABusyShardNeedNoRecord) {
  TestPath path(copy_, {0, 1});
  for (Stamp offset = 1; offset < 200; ++offset) {
    path.recorder.acknowledge({.end_stamp = kFirstStamp + offset});
    path.write(make_request(offset), "+OK\r\n");
    copy_.advance_time(20ms);
    for (const std::string& record : session_.commit()) {
      EXPECT_EQ(decode_record(record).find_body<OutcomeRecord>(), nullptr);
      EXPECT_LE(decode_record(record).origin_receipt.size(), 16);
    }
    EXPECT_EQ(get_table().get_reply_bytes(), sizeof(ReplyHeader) + 5);
  }
  path.recorder.acknowledge({.end_stamp = kFirstStamp + 200});
  advance_time(copy_, 2s);
  EXPECT_EQ(get_table().get_reply_bytes(), 0);
}

TEST_F(OutcomesTest, BlockedRequestKeepsOnlyItsOwnReceipt) {
  TestPath first(copy_, {0, 1});
  for (Stamp offset = 2; offset < 100; ++offset) first.write(make_request(offset), "other");
  session_.commit();
  first.recorder.acknowledge({.end_stamp = kFirstStamp + 100, .pending_stamps = {kFirstStamp + 1}});
  first.write(make_request(1, kSlot, /*client_id=*/2), "popped");
  // The receipt is still uncommitted when the deletion is logged.
  copy_.advance_time(2s);
  copy_.advance_time(2s);
  session_.commit();
  EXPECT_EQ(get_table().get_reply_bytes(), sizeof(ReplyHeader) + 6);
  EXPECT_EQ(TestPath(copy_, {0, 2}).resend(make_resend(1, kSlot, 2)), "popped");
}

TEST_F(OutcomesTest, StalledPipelineKeepsOnlyItsOwnReceipts) {
  TestPath first(copy_, {0, 1});
  for (const Stamp offset : {1, 2, 99'999, 100'000}) first.write(make_request(offset), "reply");
  first.recorder.acknowledge({.end_stamp = kFirstStamp + 100'001,
                              .pending_ranges = {{kFirstStamp + 2, kFirstStamp + 100'000}}});
  first.write(make_request(100'001), "reply");
  advance_time(copy_, 2s);
  EXPECT_EQ(get_table().get_reply_bytes(), 3 * (sizeof(ReplyHeader) + 5));
  TestPath second(copy_, {0, 2});
  for (const Stamp offset : {2, 99'999}) EXPECT_EQ(second.resend(make_resend(offset)), "reply");
}

TEST_F(OutcomesTest, AbandonedResendCannotExecuteOnceItsReceiptIsDeleted) {
  TestPath(copy_, {0, 1}).write(make_request(1), "one");
  TestPath second(copy_, {0, 2});
  second.write(make_request(2, kSlot, /*client_id=*/2), "two");
  second.recorder.acknowledge({.end_stamp = kFirstStamp + 3, .abandoned_attempt = 2});
  second.write(make_request(3, kSlot, /*client_id=*/2), "three");
  session_.commit();
  EXPECT_EQ(second.resend(make_resend(1)), "one");
  advance_time(copy_, 2s);
  EXPECT_EQ(second.check(make_request(4)).verdict, Verdict::kExecute);
  EXPECT_EQ(second.check(make_resend(1)).verdict, Verdict::kEndStream);
}

TEST_F(OutcomesTest, ExpiredOriginGetsNoSecondExecution) {
  TestPath attached(copy_, {0, 1}, kOriginId + 1);
  attached.write(make_request(1), "attached");
  TestPath(copy_, {0, 5}).write(make_request(1), "one");
  {
    TestPath path(copy_, {0, 6});
    path.read(make_request(2), "nil");
    // This resend has no record, and its first send may still be under way.
    path.read(make_resend(9'000'000), "nil");
  }
  advance_time(copy_, 6min);
  EXPECT_EQ(get_table().get_origin_count(), 1);
  EXPECT_EQ(attached.check(make_request(2)).verdict, Verdict::kExecute);

  TestPath late(copy_, {0, 4});
  EXPECT_EQ(late.resend(make_resend(1)), kUncertain);
  const Decision decision = late.check(make_request(9'000'000));
  EXPECT_EQ(decision.verdict, Verdict::kStaleStamp);
  EXPECT_EQ(late.check({.stamp = decision.floor + 1}).verdict, Verdict::kExecute);
}

TEST_F(OutcomesTest, StampFarInTheFutureIsRefusedAndLeavesTheHorizon) {
  EXPECT_EQ(TestPath(copy_, {0, 1}).check({.stamp = UINT64_MAX}).verdict, Verdict::kStaleStamp);
  advance_time(copy_, 6min);
  EXPECT_EQ(TestPath(copy_, {0, 2}).check(make_request(1)).verdict, Verdict::kExecute);
}

TEST_F(OutcomesTest, OriginThatNeverAcknowledgesIsRefusedWithoutHarmToOthers) {
  TestPath other(copy_, {0, 1}, kOriginId + 1);
  TestPath path(copy_, {0, 1});
  const std::string reply(250, 'x');
  Stamp offset = 0;
  while (path.check(make_request(offset + 1)).verdict != Verdict::kTableFull) {
    ASSERT_FALSE(path.has_ended);
    for (int count = 0; count < 1000; ++count) path.write(make_request(++offset), reply);
    other.recorder.acknowledge({.end_stamp = kFirstStamp + offset});
    other.write(make_request(offset), reply);
    ASSERT_LT(get_table().get_reply_bytes(), 9 * kMiB);
    EXPECT_GE(copy_.shard.get_memory_bytes(), get_table().get_reply_bytes());
    session_.commit();
    copy_.advance_time(50ms);
  }
  advance_time(copy_, 1min);
  other.write(make_request(offset + 1), reply);
  {
    TestPath next(copy_, {0, 2});
    EXPECT_EQ(next.resend(make_resend(1)), reply);
    EXPECT_EQ(next.resend(make_resend(offset)), reply);
  }
  advance_time(copy_, 6min);
  EXPECT_EQ(TestPath(copy_, {0, 2}, kOriginId + 1).resend(make_resend(offset)), reply);
  EXPECT_LT(get_table().get_reply_bytes(), kKiB);
}

TEST_F(OutcomesTest, MemoryBoundsTheRepliesAndOnlyOriginsWithoutAStreamExpire) {
  copy_.max_stored_reply_bytes = kMiB;
  const std::string reply(300 * kKiB, 'x');
  const auto fill_table = [&](TestPath& path) {
    for (Stamp offset = 1;; ++offset) {
      const RequestIdentity request = make_request(offset, kSlot, /*client_id=*/offset);
      path.check(request);
      if (!path.recorder.has_reply_memory(request, reply.size())) return offset - 1;
      path.write(request, reply);
      session_.commit();
    }
  };
  {
    TestPath crashed(copy_, {0, 1}, kOriginId + 1);
    EXPECT_EQ(fill_table(crashed), 4);
  }
  TestPath path(copy_, {0, 1});
  EXPECT_EQ(fill_table(path), 4);
  advance_time(copy_, 4min);
  EXPECT_EQ(get_table().get_origin_count(), 2);
  advance_time(copy_, 2min);
  EXPECT_EQ(get_table().get_origin_count(), 1);
  EXPECT_FALSE(
      path.recorder.has_reply_memory(make_request(5, kSlot, /*client_id=*/5), reply.size()));
  EXPECT_TRUE(path.recorder.has_reply_memory(make_request(5, kSlot, /*client_id=*/5), kKiB));
  // This client has yet to acknowledge its last reply.
  EXPECT_FALSE(path.recorder.has_reply_memory(make_request(5, kSlot, /*client_id=*/4), kKiB));
  EXPECT_TRUE(TestPath(copy_, {0, 2}).resend(make_resend(1)) == reply);
}

TEST_F(OutcomesTest, LargeReplyOfAHungOriginDelaysOnlyItsOwnLargeOnes) {
  copy_.max_stored_reply_bytes = 256 * kKiB;
  TestPath hung(copy_, {0, 1}, kOriginId + 1);
  hung.write(make_request(1), std::string(3 * kMiB, 'x'));
  TestPath path(copy_, {0, 1});
  path.check(make_request(1));
  const RequestIdentity request = make_request(2, kSlot, /*client_id=*/2);
  EXPECT_TRUE(path.recorder.has_reply_memory(request, 3 * kMiB));
  EXPECT_TRUE(hung.recorder.has_reply_memory(request, 100 * kKiB));
  EXPECT_FALSE(hung.recorder.has_reply_memory(request, 3 * kMiB));
}

TEST_F(OutcomesTest, MoveCarriesOnlyTheLargeRepliesOfItsSlots) {
  const std::string reply(100 * kKiB, 'x');
  RequestIdentity request = make_request(1);
  request.spans_slots = true;
  TestPath(copy_, {0, 1}).write(request, reply);
  session_.commit();
  OutcomeTable target;
  const std::string other_export =
      get_table().encode_export({{kOtherSlot, kOtherSlot}}, ClusterVersion::k5);
  EXPECT_LT(other_export.size(), 200);
  for (const std::string& record :
       {other_export, get_table().encode_export({{kSlot, kSlot}}, ClusterVersion::k5),
        other_export}) {
    ASSERT_TRUE(target.apply_change(record));
  }
  EXPECT_TRUE(target.find_origin(kOriginId)->stored_replies.find_request(request).reply == reply);
  EXPECT_EQ(target.get_reply_bytes(), get_table().get_reply_bytes());

  // The deliberate bug shows that the import has had to replace the receipt.
  OutcomeTable faulty_target;
  injection_handler = [](std::string_view name) {
    return name == "bug_keep_receipt_without_reply";
  };
  EXPECT_TRUE(faulty_target.apply_change(other_export));
  EXPECT_TRUE(
      faulty_target.apply_change(get_table().encode_export({{kSlot, kSlot}}, ClusterVersion::k5)));
  injection_handler = nullptr;
  EXPECT_FALSE(faulty_target.find_origin(kOriginId)->stored_replies.find_request(request).reply ==
               reply);
}

TEST_F(OutcomesTest, OriginWhoseStreamAnImportEndsKeepsItsReplies) {
  ScriptedCopy target(1, {{kSlotCount - 1, kSlotCount - 1}});
  target.session->become_leader();
  TestPath older(target, {0, 1});
  older.write(make_request(1, kSlotCount - 1), "target");
  TestPath(copy_, {0, 2}).write(make_request(2), "source");
  move_slot(copy_, target, 1);
  ASSERT_TRUE(older.has_ended);
  advance_time(target, 1min);
  EXPECT_EQ(TestPath(target, {0, 3}).resend(make_resend(2)), "source");
}

TEST_F(OutcomesTest, ReplicaAndSnapshotHaveThePrimarysTable) {
  ScriptedCopy replica;
  replica.session->announce_leader("other");
  TestPath path(copy_, {0, 1});
  path.read(make_request(1), "read");
  path.write(make_request(2), "one");
  const std::string uncommitted_state = copy_.shard.get_outcomes().encode_state();
  replica.session->deliver(path.committed_records, false);
  replica.session->deliver(session_.commit(), false);
  EXPECT_EQ(replica.shard.get_outcomes().encode_state(), uncommitted_state);

  auto table = std::make_unique<OutcomeTable>();
  ASSERT_TRUE(table->apply_change(uncommitted_state));
  path.write(make_request(3), "two");
  const std::string record = session_.commit().at(0);
  ASSERT_TRUE(table->apply_receipt(decode_record(record).origin_receipt));
  EXPECT_EQ(table->encode_state(), get_table().encode_state());

  replica.session->require_snapshot(100);
  replica.run_background_work();
  replica.shard.get_rebuilder().install_database(std::make_unique<store::Database>(), {1, 100},
                                                 std::move(table));
  replica.session->become_leader();
  TestPath second(replica, {0, 2});
  EXPECT_EQ(second.resend(make_resend(1)), "read");
  EXPECT_EQ(second.resend(make_resend(3)), "two");
}

TEST_F(OutcomesTest, ReplicaRestoresTheRemovedElementsThatFullDisksDoNotLog) {
  ScriptedCopy replica;
  replica.session->announce_leader("other");
  TestPath path(copy_, {0, 1});
  path.reply_storage = ReplyStorage::kAlways;
  const auto make_element = [](char letter) { return std::string(10 * kKiB, letter); };
  Stamp offset = 0;
  const auto change_key = [&](std::string_view name, std::string_view letters, auto change) {
    std::string reply = "*";
    for (const char letter : letters) reply += "$\r\n" + make_element(letter) + "\r\n";
    path.write(make_request(++offset), reply, [&](store::Transaction& transaction) {
      store::Key key = transaction.open(name);
      change(transaction, key);
    });
  };
  for (const char letter : std::string_view("abcde")) {
    const std::string element = make_element(letter);
    change_key("list", "", [&](auto& transaction, store::Key& key) {
      transaction.push_element(key, store::ListEnd::kBack, element);
    });
    change_key("set", "", [&](auto& transaction, store::Key& key) {
      transaction.set_score(key, element, letter);
    });
    change_key("string", "",
               [&](auto& transaction, store::Key& key) { transaction.set_string(key, element); });
  }
  replica.session->deliver(path.committed_records, false);
  replica.session->deliver(session_.commit(), false);

  session_.status.space_level = SpaceLevel::kLow;
  // The first index, the count and the returned elements: from the front, the back and the rest.
  for (const auto& [index, count, letters] :
       {std::tuple(0UZ, 1UZ, "a"), std::tuple(2UZ, 2UZ, "ed"), std::tuple(0UZ, 2UZ, "bc")}) {
    change_key("list", letters, [&](auto& transaction, store::Key& key) {
      transaction.remove_elements(key, index, count);
    });
    change_key("set", letters, [&](auto& transaction, store::Key& key) {
      transaction.remove_ranks(key, index, count);
    });
  }
  change_key("string", "e",
             [](auto& transaction, store::Key& key) { transaction.delete_key(key); });
  const std::vector<std::string> records = session_.commit();
  for (const std::string& record : records) EXPECT_LT(record.size(), 100);
  replica.session->deliver(records, false);
  EXPECT_GT(get_table().get_reply_bytes(), 110 * kKiB);
  EXPECT_TRUE(replica.shard.get_outcomes().encode_state() == get_table().encode_state());
}

TEST_F(OutcomesTest, MalformedRecordsAreReportedAsCorruption) {
  OutcomeTable table;
  EXPECT_EQ(table.apply_receipt("\x05").error().code, ErrorCode::kCorruption);
  ASSERT_TRUE(table.apply_change(encode_outcome_change(OriginFence{1, {0, 1}, 5})));
  EXPECT_FALSE(table.apply_receipt({"\0\0\x02\x01", 4}));
  EXPECT_FALSE(table.apply_change("\xFC\x0A\x7F"));
  EXPECT_FALSE(table.apply_change(encode_outcome_change(ReplyDeletion{.origin_index = 1})));
  EXPECT_FALSE(table.apply_change(encode_outcome_change(OutcomeImport{{{5, 20000}}})));
}

TEST_F(OutcomesTest, SlotMovesWithItsReceiptsAndFences) {
  ScriptedCopy target{1, {{kSlotCount - 1, kSlotCount - 1}}};
  target.session->become_leader();
  TestPath early(target, {0, 1});
  early.write(make_request(1, kSlotCount - 1), "early");
  TestPath source_path(copy_, {0, 2});
  source_path.read(make_request(2), "read");
  source_path.write(make_request(3), "moved");
  source_path.write(make_request(4, kOtherSlot), "stays");
  move_slot(copy_, target, 1);

  EXPECT_TRUE(early.has_ended);
  const Decision redirection = TestPath(copy_, {0, 3}).check(make_resend(3));
  EXPECT_EQ(redirection.verdict, Verdict::kEndStream);
  EXPECT_EQ(redirection.admission, Admission::kSlotMoved);
  TestPath target_path(target, {0, 4});
  EXPECT_EQ(target_path.resend(make_resend(1, kSlotCount - 1)), "early");
  EXPECT_EQ(target_path.resend(make_resend(2)), "read");
  EXPECT_EQ(target_path.resend(make_resend(3)), "moved");
  EXPECT_EQ(target.shard.get_outcomes().encode_state().find("stays"), std::string::npos);

  const std::size_t reply_bytes = get_table().get_reply_bytes();
  move_slot(target, copy_, 2);
  EXPECT_EQ(get_table().get_reply_bytes(), reply_bytes);
}

TEST_F(OutcomesTest, HorizonOfAMoveAppliesOnlyToItsSlots) {
  ScriptedCopy target{1, {{kSlotCount - 1, kSlotCount - 1}}};
  target.session->become_leader();
  TestPath(copy_, {0, 1}).write(make_request(5), "expired");
  advance_time(copy_, 6min);
  TestPath(target, {0, 2}).read(make_request(1, kSlotCount - 1), "blocked");
  move_slot(copy_, target, 1);
  TestPath path(target, {0, 3});
  EXPECT_EQ(path.resend(make_resend(5)), kUncertain);
  EXPECT_EQ(path.resend(make_resend(1, kSlotCount - 1)), kExecute);
  EXPECT_EQ(TestPath(target, {0, 1}, kOriginId + 1).resend(make_resend(5)), kUncertain);
}

TEST_F(OutcomesTest, OldRequestOfAKnownOriginMovesToAShardWithAHigherHorizon) {
  ScriptedCopy target{1, {{kSlotCount - 1, kSlotCount - 1}}};
  target.session->become_leader();
  TestPath(target, {0, 1}, kOriginId + 1).write(make_request(5, kSlotCount - 1), "expired");
  advance_time(target, 6min);
  TestPath(copy_, {0, 1}).read(make_request(1), "blocked");
  move_slot(copy_, target, 1);
  EXPECT_EQ(TestPath(target, {0, 2}).resend(make_resend(1)), kExecute);
}

TEST(OutcomeRecorderTest, RecorderMayOutliveItsShard) {
  auto copy = std::make_unique<ScriptedCopy>();
  copy->session->become_leader();
  TestPath path(*copy, {0, 1});
  path.write(make_request(1), "one");
  copy.reset();
  EXPECT_TRUE(path.has_ended);
  path.recorder.acknowledge({.end_stamp = 5});
  EXPECT_EQ(path.recorder.get_status(), Verdict::kEndStream);
}

}  // namespace
}  // namespace keelkv::shard
