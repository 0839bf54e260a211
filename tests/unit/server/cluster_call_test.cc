// Runs the commands of an endpoint on databases whose slots move between any two requests.
#include <gmock/gmock.h>

#include <random>

#include "base/slot_tags.h"
#include "commands/command_context.h"
#include "server/commands/node_commands.h"
#include "server/commands/session_commands.h"
#include "server/endpoint/code_calls.h"
#include "server/endpoint/command_scopes.h"
#include "support/checked_executor.h"

namespace keelkv::server {
namespace {

using resp::Reply;
using testing::StartsWith;
using Command = std::vector<std::string>;

constexpr std::size_t kShardCount = 5;

struct ModelShard {
  std::string execute(commands::Arguments arguments) {
    std::string bytes;
    resp::ReplyWriter writer(bytes);
    store::Transaction& transaction = database.begin({.now_ms = 1000, .lsn = ++lsn});
    commands::CommandContext context{transaction, arguments, writer, environment};
    execute_command(*environment.get_command_table().resolve_command(arguments), context);
    std::ignore = transaction.finish();
    database.mark_committed(lsn);
    return bytes;
  }
  Reply execute(const Command& command) {
    return decode_reply(execute(OwnedArguments(command).get()));
  }

  commands::FakeEnvironment environment;
  store::Database database;
  Lsn lsn = 0;
};

class ClusterCallTest : public testing::Test {
 protected:
  struct Request {
    Slot slot = 0;
    std::string bytes;
    ClusterCall::ReplyHandler handle_reply;
  };

  class Call final : public ClusterCall {
   public:
    Call(ClusterCallTest& test, const Command& command)
        : ClusterCall({.commands = test.shards_[0].environment.get_command_table(),
                       .max_reply_bytes = test.max_reply_bytes_},
                      OwnedArguments(command).get()),
          test_(test) {}

    void finish_with_reply(std::string_view reply) override {
      EXPECT_TRUE(test_.requests_.empty());
      EXPECT_FALSE(std::exchange(test_.reply_, decode_reply(reply)));
    }
    void finish_with_failure(Failure failure) override {
      finish_with_reply(failure.encode_reply());
    }
    const control::Topology& get_topology() const override { return test_.topology_; }
    void submit_request(Slot slot, std::string request, bool /*needs_receipt*/,
                        ReplyHandler handle_reply) override {
      test_.requests_.push_back({slot, std::move(request), std::move(handle_reply)});
    }

   private:
    ClusterCallTest& test_;
  };

  ClusterCallTest() {
    for (std::size_t slot = 0; slot < kSlotCount; ++slot)
      owners_[slot] = slot * kShardCount / kSlotCount;
    update_served_slots();
    topology_.shard_index_by_slot = owners_;
  }

  void update_served_slots() {
    std::array<SlotSet, kShardCount> slots;
    for (std::size_t slot = 0; slot < kSlotCount; ++slot) slots.at(owners_[slot]).set(slot);
    for (std::size_t index = 0; index < kShardCount; ++index)
      shards_.at(index).database.set_served_slots(slots.at(index));
  }

  ModelShard& get_owner(std::string_view key) { return shards_.at(owners_[get_key_slot(key)]); }

  std::set<std::string> add_keys(std::size_t count, std::string_view prefix = "key") {
    std::set<std::string> keys;
    for (std::size_t index = 0; index < count; ++index)
      keys.insert(fmt::format("{}{}", prefix, index));
    for (const std::string& key : keys) get_owner(key).execute(Command{"SET", key, ""});
    return keys;
  }

  // The topology follows only some moves.
  void move_random_slots() {
    const std::size_t first = random_() % kSlotCount;
    const std::size_t end = std::min<std::size_t>(first + 1 + (random_() % 2000), kSlotCount);
    std::vector<std::string> keys;
    for (ModelShard& shard : shards_) {
      for (const Reply& key : shard.execute(Command{"KEYS", "*"}).elements) {
        if (get_key_slot(key.text) < first || get_key_slot(key.text) >= end) continue;
        shard.execute(Command{"DEL", key.text});
        keys.push_back(key.text);
      }
    }
    std::fill(owners_.begin() + first, owners_.begin() + end, random_() % kShardCount);
    update_served_slots();
    for (const std::string& key : keys) get_owner(key).execute(Command{"SET", key, ""});
    if (random_() % 2 == 0) topology_.shard_index_by_slot = owners_;
  }

  // Answers the requests in random order.
  Reply run_requests() {
    while (!requests_.empty()) {
      if (random_() % 100 < move_percent_) move_random_slots();
      std::swap(requests_[random_() % requests_.size()], requests_.back());
      const Request request = std::move(requests_.back());
      requests_.pop_back();
      ++request_count_;
      if (owners_[request.slot] == failed_shard_index_) {
        const Failure failure = make_unavailability("No primary; nothing was executed");
        request.handle_reply(&failure, {});
        continue;
      }
      Command command;
      for (const Reply& word : decode_reply(request.bytes).elements) command.push_back(word.text);
      const std::string reply =
          shards_.at(owners_[request.slot]).execute(OwnedArguments(command).get());
      if (handle_execution_) handle_execution_(reply);
      request.handle_reply(nullptr, reply);
    }
    return std::exchange(reply_, std::nullopt).value();
  }

  Reply execute(const Command& command) {
    const auto call = std::make_shared<Call>(*this, command);
    const commands::CommandTable& table = shards_[0].environment.get_command_table();
    find_command_scope(*table.resolve_command(call->get_arguments()))->start(call);
    return run_requests();
  }

  std::multiset<std::string> scan_all(const Command& options, std::size_t& page_count) {
    std::multiset<std::string> keys;
    Command command{"SCAN", "0"};
    command.insert(command.end(), options.begin(), options.end());
    do {
      const Reply page = execute(command);
      command[1] = page.elements.at(0).text;
      EXPECT_LT(std::stoull(command[1]), std::uint64_t{1} << 39);
      for (const Reply& key : page.elements.at(1).elements) keys.insert(key.text);
      ++page_count;
    } while (command[1] != "0");
    return keys;
  }

  std::array<ModelShard, kShardCount> shards_;
  std::vector<std::uint16_t> owners_ = std::vector<std::uint16_t>(kSlotCount);
  control::Topology topology_;
  std::vector<Request> requests_;
  std::optional<Reply> reply_;
  std::function<void(std::string_view reply)> handle_execution_;
  std::mt19937_64 random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::size_t move_percent_ = 0;
  std::size_t failed_shard_index_ = kShardCount;
  std::size_t max_reply_bytes_ = SIZE_MAX;
  std::size_t request_count_ = 0;
};

TEST(CommandScopeTest, EveryCommandWithoutKeysHasAScope) {
  const commands::CommandTable table(collect_session_commands());
  for (const CommandSpec& spec : table.get_commands()) {
    if (spec.has_keys() || (spec.handler == nullptr && spec.session_handler == nullptr)) continue;
    const CommandScope* const scope = find_command_scope(spec);
    ASSERT_NE(scope, nullptr) << "add a row for " << spec.name << " to command_scopes.cc";
    EXPECT_TRUE(spec.handler == nullptr || scope->kind != CommandScope::Kind::kConnection)
        << spec.name;
    const bool asks_nodes = find_node_command(spec.name) != nullptr || spec.name == "info" ||
                            spec.name == "memory|stats";
    EXPECT_EQ(scope->kind == CommandScope::Kind::kAllNodes, asks_nodes && spec.handler == nullptr)
        << spec.name;
  }
}

TEST_F(ClusterCallTest, ReadsSeeEachKeyOnceWhileSlotsMove) {
  const std::set<std::string> keys = add_keys(300);
  move_percent_ = 10;
  for (int round = 0; round < 20; ++round) {
    ASSERT_EQ(execute({"DBSIZE"}).integer, keys.size());
    std::vector<std::string> listed_keys;
    for (const Reply& key : execute({"KEYS", "*"}).elements) listed_keys.push_back(key.text);
    std::ranges::sort(listed_keys);
    ASSERT_THAT(listed_keys, testing::ElementsAreArray(keys));
    std::size_t page_count = 0;
    ASSERT_THAT(scan_all({"COUNT", fmt::to_string(1 + (round * round))}, page_count),
                testing::ElementsAreArray(keys));
  }
}

// A key that is written once its slot has been flushed must survive.
TEST_F(ClusterCallTest, FlushCoversEachSlotOnceWhileSlotsMove) {
  move_percent_ = 20;
  for (int round = 0; round < 20; ++round) {
    add_keys(100);
    std::int64_t written_count = 0;
    handle_execution_ = [&](std::string_view reply) {
      const commands::ScopedReply scoped = commands::decode_scoped_reply(reply).value();
      for (const SlotRange range : scoped.scope.ranges) {
        get_owner(get_slot_tag(range.last)).execute(Command{"SET", get_slot_tag(range.last), ""});
        ++written_count;
      }
    };
    ASSERT_EQ(execute({"FLUSHALL"}).text, "OK");
    handle_execution_ = nullptr;
    ASSERT_EQ(execute({"DBSIZE"}).integer, written_count);
  }
}

TEST_F(ClusterCallTest, ScanFillsItsPagesFromManySparseRanges) {
  for (int index = 0; index < 100; ++index) move_random_slots();
  topology_.shard_index_by_slot = owners_;
  std::size_t page_count = 0;
  EXPECT_TRUE(scan_all({}, page_count).empty());
  EXPECT_EQ(page_count, 1);
  add_keys(25);
  EXPECT_EQ(scan_all({"COUNT", "10"}, page_count = 0).size(), 25);
  EXPECT_THAT(page_count, testing::AnyOf(2, 3));
  add_keys(5, "{tag}");
  request_count_ = 0;
  EXPECT_EQ(scan_all({"MATCH", "{tag}*"}, page_count).size(), 5);
  EXPECT_EQ(request_count_, 1);
}

TEST_F(ClusterCallTest, ScanWithAFilterSkipsManyKeysButKeepsItsPagesSmall) {
  add_keys(20'000);
  add_keys(3, "rare");
  std::size_t page_count = 0;
  EXPECT_EQ(scan_all({"MATCH", "rare*", "COUNT", "10"}, page_count).size(), 3);
  EXPECT_LE(page_count, 20);
  EXPECT_LE(execute({"SCAN", "0", "MATCH", "key1*", "COUNT", "10"}).elements[1].elements.size(),
            30);
  EXPECT_EQ(execute({"SCAN", "0", "COUNT", "9223372036854775807"}).elements[1].elements.size(),
            20'003);
}

TEST_F(ClusterCallTest, KeysOfLargeShardsArriveInPartsUpToTheLimit) {
  add_keys(30'000);
  EXPECT_EQ(execute({"KEYS", "*"}).elements.size(), 30'000);
  EXPECT_GT(request_count_, kShardCount);
  max_reply_bytes_ = 100'000;
  EXPECT_THAT(execute({"KEYS", "*"}).text, StartsWith("ERR the reply exceeds"));
}

TEST_F(ClusterCallTest, RandomKeyFindsTheOnlyKey) {
  EXPECT_TRUE(execute({"RANDOMKEY"}).is_null());
  add_keys(1);
  for (int round = 0; round < 20; ++round) EXPECT_EQ(execute({"RANDOMKEY"}).text, "key0");
}

TEST_F(ClusterCallTest, FailedShardGivesAnErrorAndNoPartialAnswer) {
  add_keys(100);
  failed_shard_index_ = 2;
  for (const Command& command : {Command{"DBSIZE"}, {"KEYS", "*"}, {"SCAN", "0", "COUNT", "1000"}})
    EXPECT_THAT(execute(command).text, StartsWith("CLUSTERDOWN"));
  EXPECT_THAT(execute({"FLUSHALL", "X"}).text, testing::Not(StartsWith("UNCERTAIN")));
  EXPECT_EQ(execute({"FLUSHALL"}).text,
            "UNCERTAIN the command was executed for 13107 of 16384 slots, so repeat it. A shard "
            "has answered: CLUSTERDOWN No primary");
}

TEST_F(ClusterCallTest, ScriptReachesAShardThatMissedItsLoad) {
  failed_shard_index_ = 0;
  const std::string sha = execute({"SCRIPT", "LOAD", "return 7"}).text;
  failed_shard_index_ = kShardCount;
  const std::string missing_sha(sha.size(), '0');
  EXPECT_EQ(resp::format_reply(execute({"SCRIPT", "EXISTS", missing_sha, sha})), "[0, 1]");
  EXPECT_EQ(execute({"SCRIPT", "SHOW", sha}).text, "return 7");
  EXPECT_THAT(shards_[0].execute(Command{"EVALSHA", sha, "0"}).text, StartsWith("NOSCRIPT"));

  std::vector<std::string> copied_shas;
  copy_scripts(std::make_shared<Call>(*this, Command{sha, missing_sha}), 0,
               [&](std::string_view copied_sha) { copied_shas.emplace_back(copied_sha); });
  run_requests();
  EXPECT_THAT(copied_shas, testing::ElementsAre(sha));
  EXPECT_EQ(shards_[0].execute(Command{"EVALSHA", sha, "0"}).integer, 7);
}

TEST_F(ClusterCallTest, RepeatingAnInterruptedLoadCompletesIt) {
  const Command load{"FUNCTION", "LOAD",
                     "#!lua name=a\nredis.register_function('f', function() return 7 end)"};
  failed_shard_index_ = 3;
  EXPECT_THAT(execute(load).text, StartsWith("UNCERTAIN"));
  failed_shard_index_ = kShardCount;
  EXPECT_EQ(execute(load).text, "ERR Library 'a' already exists");
  for (ModelShard& shard : shards_) EXPECT_EQ(shard.execute(Command{"FCALL", "f", "0"}).integer, 7);
}

}  // namespace
}  // namespace keelkv::server
