// The rules of the home of transactions across shards. Equivalence with requests in one slot is
// tested in tests/integration/server/test_cross_shard_equivalence.py.
#include <gmock/gmock.h>

#include "base/protobuf.h"
#include "server/cross_shard/decision_table.h"
#include "server/executor/element_claims.h"
#include "store/effects.h"
#include "store/imported_keys.h"
#include "store/key_expirer.h"
#include "store/provisional_deadlines.h"
#include "store/types/hash.h"
#include "support/scripted_port.h"

namespace keelkv::server::cross_shard {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using Command = TestConnection::Command;

// The shard has the slot of "home", and not that of "remote".
const Slot kHomeSlot = get_key_slot("home");
const Slot kRemoteSlot = get_key_slot("remote");
constexpr LogPosition kLockPosition{7, 99};

std::string make_string_effect(std::string_view value, UnixMilliseconds deadline = 0) {
  store::EffectWriter writer;
  writer.write(kRemoteSlot, "remote", store::effect::SetString{value, deadline});
  return writer.take_bytes();
}

std::string make_packed_fields() {
  const std::array<store::HashField, 2> fields{{{"gold", "10"}, {"rating", "7"}}};
  return store::Hash::from_distinct_fields(fields).encode_packed_fields();
}

class HomeTest : public testing::Test {
 protected:
  HomeTest() {
    node.copy.shard.correct_slots(0, {{kHomeSlot, kHomeSlot}});
    node.run_until_idle();
  }

  std::vector<resp::Reply> send(const Command& command) {
    connection.send_command(command);
    node.run_until_idle();
    return std::exchange(replies, {});
  }

  // Runs `command` with an export of "remote". Sets `client_reply`.
  ExecuteResult execute(std::uint64_t number, const Command& command, std::string effects = {},
                        std::string packed_fields = {}) {
    const ExportedKey key{.name = "remote",
                          .is_writable = true,
                          .effects = std::move(effects),
                          .packed_fields = std::move(packed_fields),
                          .is_migrating = is_migrating};
    const ExecuteRequest request{.attempt = {number, 1},
                                 .age = {number, 1},
                                 .home_slot = kHomeSlot,
                                 .commands = {{static_cast<std::uint32_t>(command.size())}},
                                 .parts = {{.slot = kRemoteSlot,
                                            .lock_position = kLockPosition,
                                            .exported_keys = {key},
                                            .reserved_bytes = reserved_bytes}},
                                 .is_read_only = is_read_only,
                                 .undeclared_keys = undeclared_keys};
    Command words{"UNCHECKED", "EXECUTE", ProtobufCodec<ExecuteRequest>::encode(request)};
    words.insert(words.end(), command.begin(), command.end());
    const std::vector<resp::Reply> result = send(words);
    client_reply = result.back().type == resp::ReplyType::kPush ? "" : format_reply(result.back());
    if (result.front().is_error()) return {};
    return ProtobufCodec<ExecuteResult>::decode(result.front().elements.at(0).text).value();
  }

  Decision resolve(std::uint64_t number) {
    const std::string header = ProtobufCodec<ResolveRequest>::encode({kHomeSlot, {number, 1}});
    return ProtobufCodec<Decision>::decode(send({"UNCHECKED", "RESOLVE", header}).at(0).text)
        .value();
  }

  std::uint64_t get_digest() const { return node.copy.shard.get_database().get_ordered_digest(); }

  ScriptedPort node;
  std::vector<resp::Reply> replies;
  TestConnection connection{node.port, 1,
                            [this](resp::Reply reply) { replies.push_back(std::move(reply)); }};
  std::uint64_t reserved_bytes = 64 * kKiB;
  bool is_read_only = false;
  bool is_migrating = false;
  std::vector<std::string> undeclared_keys;
  std::string client_reply;
};

TEST_F(HomeTest, DecisionSurvivesFlushesUntilItIsForgotten) {
  const ExecuteResult result = execute(5, {"MSETNX", "home", "a", "remote", "b"});
  EXPECT_EQ(client_reply, "1");
  ASSERT_EQ(result.decision.parts.size(), 1);
  EXPECT_EQ(result.decision.parts[0].effects, make_string_effect("b"));
  EXPECT_EQ(send({"TOKENSCAN", "home", "0"}).at(0).elements.at(1).elements.size(), 0);
  EXPECT_EQ(send({"FLUSHTOKENS"}).at(0).text, "OK");
  EXPECT_EQ(send({"FLUSHALL"}).at(0).text, "OK");
  EXPECT_EQ(resolve(5).parts.at(0).lock_position, kLockPosition);
  send({"UNCHECKED", "FORGET", ProtobufCodec<ForgetRequest>::encode({kHomeSlot, {{5, 1}}})});
  EXPECT_TRUE(resolve(5).parts.empty());
}

TEST_F(HomeTest, ResolvedAttemptCannotExecuteEvenWithoutWrites) {
  EXPECT_TRUE(resolve(5).parts.empty());
  EXPECT_TRUE(resolve(3).parts.empty());
  const ExecuteResult result = execute(5, {"SUNION", "home", "remote"});
  EXPECT_EQ(result.refusal, HomeRefusal::kBelowFloor);
  EXPECT_EQ(result.floor, 5);
  EXPECT_EQ(execute(6, {"SUNION", "home", "remote"}).refusal, HomeRefusal::kNone);
}

TEST_F(HomeTest, FloorSurvivesTheDeletionOfARestoresKeys) {
  resolve(5);
  send({"MIGRATION", "BEGIN", "home", "1"});
  send({"MIGRATION", "ACQUIRE", "home", "1", "1"});
  send({"MIGRATION", "LOAD", "home", "1", "1", "0", "3", "SET", "home", "value"});
  EXPECT_EQ(send({"EXISTS", "home"}).at(0).integer, 1);
  send({"MIGRATION", "END", "home", "1", "DISCARD"});
  EXPECT_EQ(send({"EXISTS", "home"}).at(0).integer, 0);
  EXPECT_EQ(execute(5, {"MSETNX", "home", "a", "remote", "b"}).refusal, HomeRefusal::kBelowFloor);
}

TEST_F(HomeTest, RefusedScriptNamesAllUndeclaredKeysAndChangesNothing) {
  const std::uint64_t digest = get_digest();
  const ExecuteResult result = execute(
      1,
      {"EVAL", "for _, key in ipairs({'home', 'a', 'remote', 'b'}) do redis.call('INCR', key) end",
       "0"});
  EXPECT_EQ(result.refusal, HomeRefusal::kUndeclaredKeys);
  EXPECT_THAT(result.keys, ElementsAre("a", "b"));
  EXPECT_EQ(get_digest(), digest);
}

TEST_F(HomeTest, RefusedScriptNamesTheUndeclaredKeysThatItNoLongerUses) {
  undeclared_keys = {"remote"};
  const std::string script = "for _, key in ipairs(ARGV) do redis.call('GET', key) end";
  EXPECT_THAT(execute(1, {"EVAL", script, "0", "a"}).unused_keys, ElementsAre("remote"));
  const ExecuteResult result = execute(2, {"EVAL", script, "0", "remote", "a"});
  EXPECT_THAT(result.keys, ElementsAre("a"));
  EXPECT_THAT(result.unused_keys, ElementsAre());
}

TEST_F(HomeTest, SlowScriptNeedsLocksForItsExports) {
  is_read_only = true;
  EXPECT_EQ(execute(1, {"EVAL_RO", "return 1", "1", "remote"}).refusal, HomeRefusal::kNone);
  const Command slow_script{"EVAL_RO", "for i = 1, 1e6 do end return 1", "1", "remote"};
  EXPECT_EQ(execute(2, slow_script).refusal, HomeRefusal::kMustWrite);
  is_read_only = false;
  node.copy.advance_time(1s);
  EXPECT_EQ(execute(3, slow_script).refusal, HomeRefusal::kNone);
  EXPECT_EQ(client_reply, "1");
}

TEST_F(HomeTest, ScriptMayOnlyReadTheKeyOfAMigratingPart) {
  is_migrating = true;
  execute(1, {"EVAL", "return redis.call('STRLEN', 'remote')", "0"}, make_string_effect("abc"));
  EXPECT_EQ(client_reply, "3");
  const std::uint64_t digest = get_digest();
  execute(2, {"EVAL", "return redis.call('MSET', 'home', 1, 'remote', 2)", "0"});
  EXPECT_THAT(client_reply, testing::HasSubstr("MIGRATING"));
  EXPECT_EQ(get_digest(), digest);
}

TEST_F(HomeTest, WriteBehindAnUndeclaredKeyBreaksNoWatch) {
  send({"WATCH", "home"});
  execute(1, {"EVAL", "redis.call('GET', 'a') redis.call('SET', 'home', 1)", "0"});
  send({"MULTI"});
  EXPECT_FALSE(send({"EXEC"}).at(0).is_null());
}

TEST_F(HomeTest, ChangesOfAPartAreLimited) {
  send({"SET", "home", std::string(100'000, 'x')});
  const ExecuteResult result = execute(1, {"RENAME", "home", "remote"});
  EXPECT_EQ(result.refusal, HomeRefusal::kNeedsMemory);
  reserved_bytes = result.needed_bytes;
  EXPECT_EQ(execute(2, {"COPY", "home", "remote"}).decision.parts.size(), 1);
  send({"SETRANGE", "home", "9000000", "x"});
  const std::uint64_t digest = get_digest();
  execute(3, {"RENAME", "home", "remote"});
  EXPECT_THAT(client_reply, HasSubstr("more than 8388608 bytes"));
  execute(5, {"SETRANGE", "remote", "500000000", "x"});
  EXPECT_THAT(client_reply, HasSubstr("nothing was executed"));
  EXPECT_EQ(get_digest(), digest);
}

TEST_F(HomeTest, DeletionNeedsNoReservation) {
  reserved_bytes = 0;
  const Command script{"EVAL", "return redis.call('DEL', 'remote')", "1", "remote"};
  EXPECT_EQ(execute(1, script, make_string_effect("value")).decision.parts.size(), 1);
  EXPECT_EQ(
      execute(2, {"EXPIRE", "remote", "5"}, make_string_effect("value")).decision.parts.size(), 1);
  EXPECT_EQ(execute(3, {"SET", "remote", "value"}).refusal, HomeRefusal::kNeedsMemory);
}

TEST_F(HomeTest, ExportedKeyDoesNotExpire) {
  execute(1, {"GET", "remote"}, make_string_effect("value", /*deadline=*/1));
  EXPECT_EQ(client_reply, R"("value")");
}

TEST_F(HomeTest, PackedHashIsImportedWithItsDeadline) {
  store::EffectWriter writer;
  writer.write(kRemoteSlot, "remote", store::effect::SetDeadline{5000});
  execute(1, {"PEXPIRETIME", "remote"}, writer.take_bytes(), make_packed_fields());
  EXPECT_EQ(client_reply, "5000");
  const ExecuteResult result =
      execute(2, {"HINCRBY", "remote", "gold", "5"}, {}, make_packed_fields());
  EXPECT_EQ(client_reply, "15");
  writer.write(kRemoteSlot, "remote", store::effect::SetField{"gold", "15"});
  EXPECT_EQ(result.decision.parts.at(0).effects, writer.take_bytes());
}

TEST_F(HomeTest, RenameOfAPackedHashDeletesItOnItsShard) {
  const ExecuteResult result = execute(1, {"RENAME", "remote", "home"}, {}, make_packed_fields());
  store::EffectWriter writer;
  writer.write(kRemoteSlot, "remote", store::effect::DeleteKey{});
  EXPECT_EQ(result.decision.parts.at(0).effects, writer.take_bytes());
  EXPECT_EQ(send({"HGET", "home", "rating"}).at(0).text, "7");
}

// The hash's owner may also have expired fields, which the export omits.
TEST_F(HomeTest, RemovalOfTheLastExportedFieldDeletesTheKey) {
  const ExecuteResult result =
      execute(1, {"HDEL", "remote", "gold", "rating"}, {}, make_packed_fields());
  EXPECT_EQ(client_reply, "2");
  store::EffectWriter writer;
  writer.write(kRemoteSlot, "remote", store::effect::DeleteField{"gold"});
  writer.write(kRemoteSlot, "remote", store::effect::DeleteKey{});
  EXPECT_EQ(result.decision.parts.at(0).effects, writer.take_bytes());
}

TEST_F(HomeTest, MalformedPackedHashGetsAnError) {
  const std::uint64_t digest = get_digest();
  execute(1, {"RENAME", "remote", "home"}, {}, make_packed_fields() + "x");
  EXPECT_THAT(client_reply, HasSubstr("packed fields of key"));
  EXPECT_EQ(get_digest(), digest);
}

TEST(ImportedKeysTest, PackedHashHasItsDigestAfterARenameOrACopy) {
  store::EffectWriter writer;
  writer.write(kHomeSlot, "home", store::effect::SetField{"gold", "11"});
  writer.write(kHomeSlot, "home", store::effect::SetField{"rating", "7"});
  for (const bool is_rename : {true, false}) {
    store::Database primary;
    store::Database replica;
    primary.set_served_slots(SlotSet().set(kHomeSlot));
    store::Transaction& transaction = primary.begin({.lsn = 1});
    {
      store::ImportedKeys imported(transaction);
      ASSERT_TRUE(imported.import_key(kRemoteSlot, "remote", {}, make_packed_fields()));
      store::Key remote = transaction.open("remote");
      transaction.set_field(remote, "gold", "11");
      store::Key home = transaction.open("home");
      is_rename ? transaction.rename_key(remote, home) : transaction.copy_key(remote, home);
      imported.finish(writer.get_bytes());
    }
    ASSERT_TRUE(replica.apply_record(transaction.finish().effects));
    EXPECT_EQ(primary.get_ordered_digest(), replica.get_ordered_digest());
    primary.roll_back_to(0);
    EXPECT_EQ(primary.get_ordered_digest(), store::Database().get_ordered_digest());
  }
}

TEST(ImportedKeysTest, CopyOfAnIncomingSlotIsHiddenAndRestored) {
  store::Database primary;
  store::Database replica;
  for (store::Database* database : {&primary, &replica}) {
    ASSERT_TRUE(database->apply_record(make_string_effect("copy")));
    database->set_served_slots(SlotSet().set(kHomeSlot));
  }
  const std::uint64_t initial_digest = primary.get_ordered_digest();
  store::Transaction& transaction = primary.begin({.lsn = 1});
  {
    store::ImportedKeys imported(transaction);
    ASSERT_TRUE(imported.import_key(kRemoteSlot, "remote", {}));
    store::Key remote = transaction.open("remote");
    EXPECT_FALSE(remote.exists());
    store::Key home = transaction.open("home");
    transaction.set_string(home, "value");
    const std::string local_effects(imported.get_effects());
    transaction.add_member(remote, "member");
    imported.finish(local_effects);
  }
  ASSERT_TRUE(replica.apply_record(transaction.finish().effects));
  EXPECT_EQ(primary.get_ordered_digest(), replica.get_ordered_digest());
  primary.roll_back_to(0);
  EXPECT_EQ(primary.get_ordered_digest(), initial_digest);
}

// With these bounds, lifetimes from a minute on are counted from a time that no sample confirms.
constexpr store::TimeBounds kUnsampledBounds{900, 2000, 60'000};

TEST(ImportedKeysTest, LifetimeOfAForeignKeyWaitsForAClockSample) {
  store::Database database;
  database.set_served_slots(SlotSet().set(kHomeSlot));
  store::Transaction& transaction =
      database.begin({.now_ms = 1000, .lsn = 1, .time_bounds = &kUnsampledBounds});
  const store::ImportedKeys imported(transaction);
  const UnixMilliseconds deadline = transaction.get_lifetime_start(90'000) + 90'000;
  EXPECT_EQ(imported.get_max_time_error_ms(), 1000);
  for (const std::string_view name : {"home", "remote"}) {
    store::Key key = transaction.open(name);
    transaction.set_string(key, "value", deadline);
    EXPECT_EQ(transaction.must_wait(), name == "remote");
  }
  std::ignore = transaction.finish();
}

TEST(LockedDeadlineTest, IsExtendedOnceItsLockHasEndedAndBeforeItIsRenamed) {
  store::Database database;
  Lsn lsn = 0;
  store::TimeBounds bounds = kUnsampledBounds;
  const auto run_transaction = [&](auto action) {
    store::Transaction& transaction =
        database.begin({.now_ms = 1000, .lsn = ++lsn, .time_bounds = &bounds});
    action(transaction);
    std::ignore = transaction.finish();
  };
  const auto extend_deadlines = [&] {
    std::vector<store::DeadlineExtension> extensions;
    run_transaction([&](store::Transaction& transaction) {
      extensions = store::KeyExpirer(transaction)
                       .get_provisional_deadlines()
                       .take_extensions({.now = {}, .sampled_until = {}, .clock_offset_ms = 500});
    });
    for (const store::DeadlineExtension& extension : extensions)
      run_transaction(
          [&](auto& transaction) { store::KeyExpirer(transaction).extend_deadline(extension); });
  };
  run_transaction([](store::Transaction& transaction) {
    store::Key key = transaction.open("home");
    transaction.set_string(key, "value", transaction.get_lifetime_start(90'000) + 90'000);
  });
  bounds.clock_offset_ms = 500;
  database.set_locked_keys({{kHomeSlot, "home"}});
  for (int tick = 0; tick < 4; ++tick) extend_deadlines();
  database.set_locked_keys({});
  const auto must_export_wait = [&](std::int64_t min_lifetime_ms) {
    bounds.min_lifetime_ms = min_lifetime_ms;
    bool must_wait = false;
    run_transaction([&](store::Transaction& transaction) {
      export_key(transaction, make_whole_export("home"), kMaxExportedBytes);
      must_wait = transaction.must_wait();
    });
    return must_wait;
  };
  EXPECT_TRUE(must_export_wait(0));
  extend_deadlines();
  EXPECT_FALSE(must_export_wait(0));
  EXPECT_TRUE(must_export_wait(kUnsampledBounds.min_lifetime_ms));
  run_transaction([](store::Transaction& transaction) {
    EXPECT_EQ(transaction.open("home").get_deadline(), 91'500);
  });
}

TEST(ElementClaimsTest, EachElementWakesOneClientUntilItsClaimExpires) {
  ElementClaims claims;
  const MonotonicTime now;
  EXPECT_TRUE(claims.try_claim("key", "", 1, now));
  EXPECT_FALSE(claims.try_claim("key", "", 1, now));
  EXPECT_TRUE(claims.try_claim("key", "group", 1, now));
  EXPECT_TRUE(claims.try_claim("key", "", 2, now + 1ms));
  // A pop ends the oldest claim, so the next push wakes a client at once.
  EXPECT_FALSE(claims.try_claim("key", "", 1, now + 2ms));
  EXPECT_TRUE(claims.try_claim("key", "", 2, now + 3ms));
  std::vector<std::string> keys;
  claims.expire_claims(now + 1ms + ElementClaims::kClaimLifetime,
                       [&](std::string_view key) { keys.emplace_back(key); });
  EXPECT_THAT(keys, ElementsAre("key", "key"));
  EXPECT_TRUE(claims.try_claim("key", "", 2, now + 60ms));
  EXPECT_FALSE(claims.try_claim("key", "", 2, now + 60ms));
}

}  // namespace
}  // namespace keelkv::server::cross_shard
