#include "base/injection.h"
#include "commands/command_error.h"
#include "commands/scripting/stored_code.h"
#include "store/keyspace_reader.h"
#include "store/record_limit.h"
#include "store/types/sorted_set.h"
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
      for (const std::string& record : copy->session->commit()) {
        EXPECT_LE(record.size(), log::kMaxRecordBytes);
      }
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
      return std::to_string(store::KeyspaceReader(transaction).count_keys());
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

// A large write has keys of the moved slot and of another, and sets the one that the parameter
// names.
class LargeWriteMoveTest : public SlotMoveTest, public testing::WithParamInterface<std::string> {
 protected:
  class Write final : public ForkedRequest, private ReplyGate::Owner {
   public:
    explicit Write(std::string name) : name_(std::move(name)) {}

    bool try_start(Shard& shard, const std::shared_ptr<Write>& self) {
      ForkKeys keys;
      for (const std::string name : {"kept", "{moved}0"})
        keys.shared.push_back({get_key_slot(name), name});
      keys.locked = name_ == "kept" ? std::vector(1, keys.shared[0]) : keys.shared;
      shard.get_slow_command_runner().start_fork(gate_, {Access::kWrite}, keys, self);
      return !shard.get_command_runner().take_postponed_request();
    }

    std::optional<ForkOutcome> outcome;

   private:
    void execute(store::Transaction& transaction) override {
      store::Key key = transaction.open(name_);
      transaction.set_string(key, "written");
    }
    void finish(ForkOutcome result, const Dependency& /*dependency*/) override { outcome = result; }
    void handle_gate_wakeup() override {}
    void write_failed_reply(const FailedReply& /*reply*/, std::string& /*output*/) override {}

    const std::string name_;
    ReplyGate gate_{*this};
  };

  const std::shared_ptr<Write> write_ = std::make_shared<Write>(GetParam());
};

TEST_P(LargeWriteMoveTest, MoveWaitsForTheWrite) {
  source_.held_tasks.emplace();
  ASSERT_TRUE(write_->try_start(source_.shard, write_));
  for (int round = 0; round < 100; ++round) exchange_messages();
  EXPECT_EQ(target_.shard.get_database().get_digest(SlotSet().set(moved_slot_)), 0);
  std::vector<store::BackgroundTask> tasks =
      std::exchange(source_.held_tasks, {}).value_or(std::vector<store::BackgroundTask>());
  for (store::BackgroundTask& task : tasks) task();
  expect_move_to_finish();
  EXPECT_EQ(write_->outcome, ForkOutcome::kExecuted);
  TestClient& owner = GetParam() == "kept" ? source_client_ : target_client_;
  owner.get(GetParam());
  EXPECT_EQ(owner.take_replies(), "written ");
}

TEST_P(LargeWriteMoveTest, WriteWaitsForTheMove) {
  exchange_messages();
  EXPECT_FALSE(write_->try_start(source_.shard, write_));
}

INSTANTIATE_TEST_SUITE_P(Keys, LargeWriteMoveTest, testing::Values("kept", "{moved}0"));

// A client counts the source just after the target has permitted the freeze, and then waits there.
class PausedReadTest : public SlotMoveTest {
 protected:
  // Returns the target's count, after a delay that begins `round_count` rounds after the reads.
  std::string count_target_after_delay(int round_count) {
    exchange_until([this] { return target_.shard.get_slot_ownership().is_keyless_paused(); });
    EXPECT_EQ(count_keys(source_client_), fmt::format("{} ", kKeyCount + 1));
    EXPECT_EQ(count_keys(target_client_), "");
    for (int round = 0; round < round_count; ++round) exchange_messages();
    source_.advance_time(300ms);
    target_.advance_time(100ms);
    std::string count;
    exchange_until([&] {
      if (count.empty()) count = count_keys(target_client_);
      return !count.empty();
    });
    return count;
  }
};

TEST_F(PausedReadTest, PrecedesAMoveThatTheSourceHasDelayed) {
  EXPECT_EQ(count_target_after_delay(/*round_count=*/3), "0 ");
}

TEST_F(PausedReadTest, IsRefusedIfTheSourceGetsThePermissionLate) {
  EXPECT_EQ(count_target_after_delay(/*round_count=*/1), fmt::format("{} ", kKeyCount));
  target_client_.run({Access::kRead}, [](store::Transaction& transaction) {
    EXPECT_THROW(commands::check_keyspace_read(transaction), commands::CommandError);
    return "";
  });
}

TEST_F(SlotMoveTest, CorrectionDropsAndGrantsSlotsUnlessItIsOutdated) {
  const SlotSet other_slots = ~SlotSet().set(moved_slot_);
  source_.shard.correct_slots(/*finished_move_id=*/5, make_slot_ranges(other_slots));
  EXPECT_EQ(source_client_.get("{moved}0"), Admission::kExecute);
  source_.shard.correct_slots(/*finished_move_id=*/0, make_slot_ranges(other_slots));
  EXPECT_EQ(source_client_.get("{moved}0"), Admission::kWait);
  source_.session->commit();
  EXPECT_EQ(source_client_.get("{moved}0"), Admission::kSlotMoved);
  source_.shard.correct_slots(/*finished_move_id=*/0, {{0, kSlotCount - 1}});
  source_.session->commit();
  EXPECT_EQ(source_client_.get("{moved}0"), Admission::kExecute);
  EXPECT_EQ(count_keys(source_client_), "1 ");
}

class SaturatedMoveTest : public SlotMoveTest, public testing::WithParamInterface<std::size_t> {};

// Each round offers 2 MiB of writes, and the target takes at most 256 KiB or one value.
TEST_P(SaturatedMoveTest, WritesAreThrottledUntilTheSlotsFreeze) {
  const std::string value(GetParam(), 'x');
  int waiting_round_count = 0;
  exchange_until([&] {
    if (!source_.shard.get_slot_ownership().is_served(moved_slot_)) return true;
    Admission admission = Admission::kExecute;
    for (std::size_t size = 0; size < 2 * kMiB && admission == Admission::kExecute;
         size += value.size()) {
      admission = source_client_.set("{moved}0", value);
    }
    if (admission == Admission::kWait) ++waiting_round_count;
    EXPECT_NE(admission, Admission::kUnavailable);
    EXPECT_EQ(source_client_.get("{moved}1"), Admission::kExecute);
    EXPECT_EQ(source_client_.set("kept", "kept"), Admission::kExecute);
    return false;
  });
  EXPECT_GT(waiting_round_count, 0);
  expect_move_to_finish();
}

INSTANTIATE_TEST_SUITE_P(ValueSizes, SaturatedMoveTest,
                         testing::Values(10'000, 300'000, 2'000'000));

TEST_F(SlotMoveTest, SaturatedMoveDoesNotFreezeWithoutTheThrottle) {
  injection_handler = [](std::string_view name) { return name == "bug_move_without_throttle"; };
  for (int round = 0; round < 200; ++round) {
    for (int index = 0; index < 100; ++index)
      source_client_.set("{moved}0", std::string(10'000, 'x'));
    exchange_messages();
  }
  injection_handler = nullptr;
  EXPECT_TRUE(source_.shard.get_slot_ownership().is_served(moved_slot_));
}

TEST_F(SlotMoveTest, LargeValueThatIsRenamedIntoTheSlotMovesWhileItChanges) {
  int member_count = 0;
  const auto add_members = [&](std::string_view name, int count) {
    source_client_.run({Access::kWrite, get_key_slot(name)}, [&](store::Transaction& transaction) {
      store::Key key = transaction.open(name);
      for (; count > 0; --count) transaction.set_score(key, std::to_string(++member_count), 1);
      transaction.remove_ranks(key, key.get_sorted_set()->size() - 1, 1);
      return "OK";
    });
  };
  add_members("board", 200'000);
  exchange_messages();
  source_client_.run({}, [](store::Transaction& transaction) {
    store::Key source = transaction.open("board");
    store::Key destination = transaction.open("{moved}0");
    transaction.rename_key(source, destination);
    return "OK";
  });
  exchange_until([&] {
    add_members("{moved}0", 2);
    return !source_.shard.get_slot_ownership().is_served(moved_slot_);
  });
  const std::uint64_t digest = source_.shard.get_database().get_digest(SlotSet().set(moved_slot_));
  expect_move_to_finish();
  EXPECT_EQ(target_.shard.get_database().get_digest(SlotSet().set(moved_slot_)), digest);
  EXPECT_EQ(target_.shard.get_slot_ownership().get_state().finished.attempt.sequence, 1);
}

TEST_F(SlotMoveTest, MoveWithoutProgressIsReportedUntilItContinues) {
  exchange_messages();
  EXPECT_EQ(source_.shard.describe_move_problem(), "");
  for (int second = 0; second < 11; ++second) {
    source_.session->commit();
    source_.advance_time(1s);
    source_.sent_messages.clear();
  }
  EXPECT_TRUE(source_.shard.describe_move_problem().ends_with("the target does not respond"));
  expect_move_to_finish();
  EXPECT_EQ(source_.shard.describe_move_problem(), "");
}

TEST_F(SlotMoveTest, ScriptsThatTogetherExceedOneRecordMove) {
  for (const char digit : {'1', '2', '3'}) {
    source_client_.run({}, [&](store::Transaction& transaction) {
      commands::scripting::CompiledScript script;
      script.sha.assign(commands::scripting::kShaSize, digit);
      script.source.assign(log::kMaxRecordBytes / 3, ' ');
      commands::scripting::store_loaded_script(transaction, script);
      return "OK";
    });
  }
  expect_move_to_finish();
  target_client_.run({}, [](store::Transaction& transaction) {
    return std::to_string(commands::scripting::list_stored_scripts(transaction).size());
  });
  EXPECT_EQ(target_client_.take_replies(), "3 ");
}

class LargestElementTest : public SlotMoveTest,
                           public testing::WithParamInterface<store::ValueType> {
 protected:
  static std::string write_element(store::Transaction& transaction, std::string_view name) {
    const std::string element(store::kMaxEffectsBytes - 1, 'e');
    store::Key key = transaction.open(name);
    transaction.delete_key(key);
    switch (GetParam()) {
      case store::ValueType::kString:
        transaction.set_string(key, element);
        break;
      case store::ValueType::kList:
        transaction.push_element(key, store::ListEnd::kBack, element);
        break;
      case store::ValueType::kSet:
        transaction.add_member(key, element);
        break;
      case store::ValueType::kHash:
        transaction.set_field(key, "", element);
        break;
      default:
        if (GetParam() == store::ValueType::kStream) transaction.create_stream(key);
        transaction.set_score(key, element, 0.5);
    }
    return "OK";
  }
};

TEST_P(LargestElementTest, MovesAndIsWrittenAgainUnderTheLongestName) {
  std::string name = "{moved}";
  // A string moves in many pieces that each repeat the name, which would take too long.
  name.resize(GetParam() == store::ValueType::kString ? kMiB : store::kMaxEffectsBytes - 1, 'n');
  source_client_.run({}, [](auto& transaction) { return write_element(transaction, "{moved}0"); });
  source_client_.run({}, [&](store::Transaction& transaction) {
    store::Key source = transaction.open("{moved}0");
    store::Key destination = transaction.open(name);
    transaction.rename_key(source, destination);
    return "OK";
  });
  source_.session->commit();
  ASSERT_EQ(source_client_.take_replies(), "OK OK ");
  expect_move_to_finish();

  const std::uint64_t digest = target_.shard.get_database().get_digest();
  target_client_.run({}, [&](auto& transaction) { return write_element(transaction, name); });
  target_.session->commit();
  EXPECT_EQ(target_client_.take_replies(), "OK ");
  EXPECT_EQ(target_.shard.get_database().get_digest(), digest);
}

INSTANTIATE_TEST_SUITE_P(Types, LargestElementTest,
                         testing::Values(store::ValueType::kString, store::ValueType::kList,
                                         store::ValueType::kSet, store::ValueType::kHash,
                                         store::ValueType::kSortedSet, store::ValueType::kStream));

}  // namespace
}  // namespace keelkv::shard
