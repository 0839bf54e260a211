#include "unit/shard/scripted_log.h"

namespace keelkv::shard {
namespace {

class SlotMoveTest : public testing::Test {
 protected:
  static constexpr int kKeyCount = 5000;

  SlotMoveTest() {
    source_.session->become_leader();
    target_.session->become_leader();
    for (int index = 0; index < kKeyCount; ++index) {
      source_client_.set(fmt::format("{{moved}}{}", index), std::string(1000, 'x'));
    }
    source_client_.set("kept", "kept");
    source_.session->commit();
    source_client_.take_replies();
  }

  // Commits both logs, then delivers both shards' messages.
  void exchange_messages() {
    source_.shard.start_slot_move({1, 1, {{moved_slot_, moved_slot_}}});
    for (ScriptedCopy* copy : {&source_, &target_}) {
      copy->session->commit();
      copy->advance_time(20ms);
      ScriptedCopy& peer = copy == &source_ ? target_ : source_;
      for (const std::string& message : std::exchange(copy->sent_messages, {})) {
        peer.shard.handle_move_message(message);
      }
    }
  }

  void exchange_until(const std::function<bool()>& condition) {
    for (int round = 0; round < 1000 && !condition(); ++round) exchange_messages();
    ASSERT_TRUE(condition());
  }

  void run_until_frozen() {
    exchange_until([this] { return !source_.shard.get_slot_ownership().is_served(moved_slot_); });
  }

  void expect_move_to_finish() {
    exchange_until([this] { return !source_.shard.get_slot_ownership().is_owned(moved_slot_); });
    EXPECT_EQ(source_client_.get("{moved}0"), Admission::kSlotMoved);
    EXPECT_EQ(source_.shard.get_slot_ownership().find_new_owner(moved_slot_), 1);
    EXPECT_EQ(count_keys(source_client_), "1 ");
    EXPECT_EQ(count_keys(target_client_), fmt::format("{} ", kKeyCount));
  }

  static std::string count_keys(TestClient& client) {
    client.take_replies();
    client.run({Access::kRead}, [](store::Transaction& transaction) {
      return std::to_string(transaction.count_keys());
    });
    return client.take_replies();
  }

  static void fail_over(ScriptedCopy& copy) {
    copy.session->depose();
    copy.session->become_leader();
  }

  const Slot moved_slot_ = get_key_slot("moved");
  ScriptedCopy source_;
  ScriptedCopy target_{1, {}};
  TestClient source_client_{source_};
  TestClient target_client_{target_};
};

TEST_F(SlotMoveTest, TargetGetsConcurrentWritesAndShowsNothingEarly) {
  exchange_messages();
  source_client_.set("{moved}0", "concurrent");
  const SlotSet slots = SlotSet().set(moved_slot_);
  exchange_until([&] { return target_.shard.get_database().get_digest(slots) != 0; });
  target_.session->commit();
  EXPECT_EQ(count_keys(target_client_), "0 ");
  run_until_frozen();
  target_.session->commit();
  EXPECT_EQ(target_client_.run({Access::kRead}, [](store::Transaction&) { return ""; }),
            Admission::kWait);
  EXPECT_EQ(target_client_.get("{moved}0"), Admission::kSlotMoved);
  EXPECT_EQ(source_client_.get("{moved}0"), Admission::kWait);
  EXPECT_EQ(source_client_.get("kept"), Admission::kExecute);
  expect_move_to_finish();
  target_client_.get("{moved}0");
  EXPECT_EQ(target_client_.take_replies(), "concurrent ");
}

TEST_F(SlotMoveTest, FreezeOutlivesThePrimaryUntilTheTargetRefuses) {
  run_until_frozen();
  source_.session->commit();
  fail_over(source_);
  EXPECT_EQ(source_client_.get("{moved}0"), Admission::kWait);
  exchange_until([this] { return source_.shard.get_slot_ownership().is_served(moved_slot_); });
  EXPECT_FALSE(target_.shard.get_slot_ownership().is_owned(moved_slot_));
  expect_move_to_finish();
}

TEST_F(SlotMoveTest, NewSourcePrimaryLearnsThatTheTargetOwnsTheSlots) {
  run_until_frozen();
  exchange_until([this] { return target_.shard.get_slot_ownership().is_owned(moved_slot_); });
  fail_over(source_);
  EXPECT_EQ(source_client_.get("{moved}0"), Admission::kWait);
  expect_move_to_finish();
}

TEST_F(SlotMoveTest, TargetThatLostChunksDoesNotTakeOwnership) {
  run_until_frozen();
  fail_over(target_);
  expect_move_to_finish();
}

}  // namespace
}  // namespace keelkv::shard
