// The rules of a participant of transactions across shards. Each test is a function, so that it can
// run again with a deliberate bug, which it must detect.
#include "server/cross_shard/participant.h"

#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "base/injection.h"
#include "base/protobuf.h"
#include "server/cross_shard/participant_messages.h"
#include "store/key_locks.h"
#include "store/snapshot/snapshot_writer.h"
#include "support/scripted_port.h"

namespace keelkv::server::cross_shard {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::StartsWith;
using Command = TestConnection::Command;

const Slot kSlot = get_key_slot("k");
constexpr LogPosition kCommitPosition{7, 99};

class Client {
 public:
  explicit Client(ScriptedPort& node)
      : node_(node), connection_(node.port, ++last_id_, [this](resp::Reply reply) {
          replies_.push_back(std::move(reply));
        }) {}

  // Runs only the worker, so nothing commits.
  void send(std::initializer_list<Command> commands) {
    for (const Command& command : commands) connection_.send_command(command);
    node_.run_worker();
  }

  std::vector<std::string> take_replies() {
    std::vector<std::string> replies;
    for (const resp::Reply& reply : std::exchange(replies_, {}))
      replies.push_back(resp::format_reply(reply));
    return replies;
  }

  std::vector<std::string> execute(std::initializer_list<Command> commands = {}) {
    send(commands);
    node_.run_until_idle();
    return take_replies();
  }

  template <typename Header>
  void send_message(const std::string& name, const Header& header, const Command& words = {}) {
    Command command{"UNCHECKED", name, ProtobufCodec<Header>::encode(header)};
    command.insert(command.end(), words.begin(), words.end());
    send({command});
  }

  // Returns nothing while the message waits. An error reply becomes the error of the result.
  template <typename Result = PartResult>
  std::optional<Result> take_result() {
    node_.run_until_idle();
    if (replies_.empty()) return std::nullopt;
    const resp::Reply reply = std::exchange(replies_, {}).back();
    if constexpr (std::is_same_v<Result, PartResult>) {
      if (reply.is_error()) return PartResult{.error = reply.text};
    }
    return ProtobufCodec<Result>::decode(reply.text).value();
  }

 private:
  static inline std::uint64_t last_id_ = 0;

  ScriptedPort& node_;
  std::vector<resp::Reply> replies_;
  TestConnection connection_;
};

Command add_commands(PartWork& work, const std::vector<Command>& commands) {
  Command words;
  for (const Command& command : commands) {
    work.argument_counts.push_back(command.size());
    words.insert(words.end(), command.begin(), command.end());
  }
  return words;
}

// A lower `number` is an older transaction.
PrepareRequest make_request(std::uint64_t number) {
  return {.attempt = {number, 1}, .age = {number, 1}, .home_slot = 1, .slot = kSlot, .work = {}};
}

void send_prepare(Client& client, PrepareRequest request, const std::vector<Command>& commands) {
  const Command words = add_commands(request.work, commands);
  client.send_message("PREPARE", request, words);
}

struct Primary {
  PartResult prepare(const PrepareRequest& request, const std::vector<Command>& commands = {}) {
    send_prepare(front, request, commands);
    const std::optional<PartResult> result = front.take_result();
    EXPECT_TRUE(result) << "PREPARE " << request.attempt.number << " waits";
    if (result && result->lock_position.lsn != 0)
      positions[request.attempt.number] = result->lock_position;
    return result.value_or(PartResult());
  }
  PartResult prepare(std::uint64_t number, const std::vector<Command>& commands) {
    return prepare(make_request(number), commands);
  }

  ReleaseRequest make_commit(std::uint64_t number) {
    return {.attempt = {number, 1},
            .slot = kSlot,
            .lock_position = positions[number],
            .commit_position = kCommitPosition};
  }
  LogPosition release(const ReleaseRequest& request) {
    finisher.send_message("RELEASE", request);
    const auto result = finisher.take_result<ReleaseResult>();
    EXPECT_TRUE(result) << "RELEASE waits";
    return result.value_or(ReleaseResult()).position;
  }
  LogPosition commit(std::uint64_t number) { return release(make_commit(number)); }
  void abort(std::uint64_t number) { release({.attempt = {number, 1}, .slot = kSlot}); }

  PartResult read(const std::vector<Command>& commands) {
    ReadRequest request;
    const Command words = add_commands(request.work, commands);
    front.send_message("READ", request, words);
    return front.take_result().value();
  }
  bool is_unchanged(const PartResult& read_result, const std::string& key) {
    front.send_message("VALIDATE", ValidateRequest{read_result.read_position, {key}});
    return front.take_result().value().refusal == PartRefusal::kNone;
  }

  void advance_time(Duration duration) {
    node.copy.advance_time(duration);
    node.run_until_idle();
  }
  void fail_over() {
    node.copy.session->depose();
    node.copy.session->become_leader();
    node.port.handle_shard_state_change();
    node.run_until_idle();
  }
  void fill_memory() {
    node.port.data_bytes = static_cast<std::int64_t>(node.port.settings.max_memory_bytes);
  }
  store::Database& get_database() const { return node.copy.shard.get_database(); }
  std::size_t count_locks() const { return get_database().get_key_locks().get_parts().size(); }

  ScriptedPort node;
  Client front{node};
  Client finisher{node};
  Client client{node};
  Client other{node};
  std::map<std::uint64_t, LogPosition> positions;
};

// --- Committing and aborting ---

void check_commit(Primary& primary) {
  primary.client.execute({{"HSET", "k", "gold", "10"}});
  const PartResult result = primary.prepare(1, {{"HINCRBY", "k", "gold", "5"}, {"GET", "{k}2"}});
  EXPECT_EQ(result.replies, ":15\r\n$-1\r\n");
  EXPECT_TRUE(result.has_writes);
  EXPECT_GT(result.reserved_bytes, 0);
  const LogPosition position = primary.commit(1);
  EXPECT_EQ(position.lsn, result.lock_position.lsn + 1);
  EXPECT_EQ(primary.commit(1), position);
  EXPECT_THAT(primary.client.execute({{"HGET", "k", "gold"}}), ElementsAre(R"("15")"));
  EXPECT_EQ(primary.count_locks(), 0);
  EXPECT_EQ(shard::read_highest_causes(primary.get_database())[kCommitPosition.shard],
            kCommitPosition.lsn);
}

void check_abort(Primary& primary) {
  primary.client.execute({{"RPUSH", "k", "a", "b"}, {"SET", "{k}2", "old"}});
  const std::uint64_t digest = primary.get_database().get_ordered_digest();
  primary.other.execute({{"WATCH", "k"}, {"MULTI"}});
  primary.prepare(1, {{"BLPOP", "k", "0"}, {"RENAME", "{k}2", "{k}3"}, {"BLPOP", "{k}4", "0"}});
  primary.abort(1);
  EXPECT_EQ(primary.get_database().get_ordered_digest(), digest);
  EXPECT_THAT(primary.other.execute({{"EXEC"}}), ElementsAre("[]"));
}

void check_duplicates(Primary& primary) {
  const LogPosition position = primary.prepare(1, {{"INCR", "k"}}).lock_position;
  const PartResult duplicate = primary.prepare(1, {{"INCR", "k"}});
  EXPECT_EQ(duplicate.refusal, PartRefusal::kDuplicate);
  EXPECT_EQ(duplicate.lock_position, position);
  const ReleaseRequest commit = primary.make_commit(1);
  primary.release(commit);
  primary.prepare(1, {{"INCR", "k"}});
  primary.release(commit);
  EXPECT_EQ(primary.count_locks(), 0);
  EXPECT_THAT(primary.client.execute({{"GET", "k"}}), ElementsAre(R"("1")"));
}

void check_two_parts_of_one_attempt(Primary& primary) {
  PrepareRequest second = make_request(1);
  second.slot = get_key_slot("other");
  EXPECT_EQ(primary.prepare(second, {{"SET", "other", "1"}}).refusal, PartRefusal::kNone);
  EXPECT_EQ(primary.prepare(1, {{"SET", "k", "1"}}).refusal, PartRefusal::kNone);
  primary.commit(1);
  primary.commit(1);
  EXPECT_EQ(primary.count_locks(), 1);
}

void check_invalid_messages(Primary& primary) {
  EXPECT_THAT(primary.client.execute({{"KEELKV", "PREPARE", ""}}),
              ElementsAre(HasSubstr("only an endpoint")));
  EXPECT_THAT(primary.client.execute({{"UNCHECKED", "RELEASE", "\xff"}}),
              ElementsAre(HasSubstr("malformed")));
  EXPECT_THAT(primary.prepare(1, {{"FLUSHALL"}}).error, HasSubstr("cannot run"));
  EXPECT_THAT(primary.prepare(1, {{"EVAL", "return 1", "1", "k"}}).error, HasSubstr("cannot run"));
  EXPECT_THAT(primary.read({{"INCR", "k"}}).error, HasSubstr("cannot write"));
  EXPECT_EQ(primary.count_locks(), 0);
}

// --- Plain requests ---

void check_exclusive_lock(Primary& primary) {
  primary.prepare(1, {{"SET", "k", "new"}});
  Client watcher(primary.node);
  EXPECT_THAT(primary.client.execute({{"GET", "k"}}), IsEmpty());
  EXPECT_THAT(watcher.execute({{"WATCH", "k"}, {"MULTI"}, {"EXEC"}}), IsEmpty());
  EXPECT_THAT(primary.other.execute({{"INCR", "{k}2"}}), ElementsAre("1"));
  primary.commit(1);
  EXPECT_THAT(primary.client.take_replies(), ElementsAre(R"("new")"));
  EXPECT_THAT(watcher.take_replies(), ElementsAre("OK", "OK", "[]"));
}

void check_shared_lock(Primary& primary) {
  primary.client.execute({{"SET", "k", "1"}});
  primary.prepare(1, {{"GET", "k"}});
  EXPECT_EQ(primary.prepare(2, {{"SETNX", "k", "2"}}).replies, ":0\r\n");
  EXPECT_THAT(primary.other.execute({{"WATCH", "k"}, {"GET", "k"}}), ElementsAre("OK", R"("1")"));
  EXPECT_THAT(primary.client.execute({{"EVAL", "return redis.call('INCR', 'k')", "0"}}), IsEmpty());
  EXPECT_THAT(primary.other.execute({{"MULTI"}, {"EXEC"}}), ElementsAre("OK", "[]"));
  primary.commit(1);
  EXPECT_THAT(primary.client.take_replies(), IsEmpty());
  primary.commit(2);
  EXPECT_THAT(primary.client.take_replies(), ElementsAre("2"));
}

void check_uncommitted_release(Primary& primary) {
  primary.client.execute({{"HSET", "k", "gold", "1"}, {"SET", "{k}2", "1"}});
  primary.prepare(1, {{"HSET", "k", "gold", "2"}, {"SET", "{k}2", "2"}});
  primary.finisher.send_message("RELEASE", primary.make_commit(1));
  primary.client.send({{"HGET", "k", "gold"}});
  primary.other.send({{"GET", "{k}2"}});
  EXPECT_THAT(primary.client.execute(), ElementsAre(R"("2")"));
  EXPECT_THAT(primary.other.execute(), ElementsAre(R"("2")"));
}

void check_targeted_wakeup(Primary& primary) {
  primary.prepare(1, {{"INCR", "k"}});
  primary.prepare(2, {{"INCR", "{k}2"}});
  primary.client.execute({{"GET", "k"}});
  const auto count_lookups = [&] { return primary.get_database().begin({}).get_lookup_count(); };
  const std::uint64_t lookup_count = count_lookups();
  primary.commit(2);
  EXPECT_EQ(count_lookups(), lookup_count);
}

void check_waiting_writer(Primary& primary) {
  primary.prepare(5, {{"GET", "k"}});
  primary.client.execute({{"INCR", "k"}});
  EXPECT_EQ(primary.prepare(1, {{"GET", "k"}}).refusal, PartRefusal::kConflict);
  primary.abort(5);
  EXPECT_THAT(primary.client.take_replies(), ElementsAre("1"));
  EXPECT_EQ(primary.prepare(1, {{"GET", "k"}}).replies, "$1\r\n1\r\n");
}

void check_waiter_with_two_keys(Primary& primary) {
  primary.prepare(1, {{"INCR", "k"}});
  primary.client.execute({{"MGET", "k", "{k}2"}});
  primary.prepare(2, {{"INCR", "{k}2"}});
  primary.commit(1);
  EXPECT_EQ(primary.prepare(3, {{"INCR", "k"}}).refusal, PartRefusal::kConflict);
  primary.commit(2);
  EXPECT_THAT(primary.client.take_replies(), ElementsAre(R"(["1", "1"])"));
}

void check_count(Primary& primary) {
  primary.prepare(1, {{"SET", "k", "1"}});
  EXPECT_THAT(primary.client.execute({{"DBSIZE"}, {"KEYS", "*"}}), IsEmpty());
  EXPECT_EQ(primary.prepare(2, {{"SET", "{k}2", "1"}}).refusal, PartRefusal::kNone);
  primary.commit(1);
  EXPECT_THAT(primary.client.take_replies(), ElementsAre("1"));
  primary.commit(2);
  EXPECT_THAT(primary.client.take_replies(), ElementsAre(HasSubstr("{k}2")));
}

void check_flush(Primary& primary) {
  primary.client.execute({{"SET", "k", "1"}});
  primary.prepare(5, {{"GET", "k"}});
  EXPECT_THAT(primary.client.execute({{"FLUSHALL"}}), IsEmpty());
  EXPECT_EQ(primary.prepare(1, {{"SET", "{k}2", "1"}}).refusal, PartRefusal::kConflict);
  primary.commit(5);
  EXPECT_THAT(primary.client.execute({{"DBSIZE"}}), ElementsAre("OK", "0"));
  EXPECT_EQ(primary.prepare(1, {{"SET", "{k}2", "1"}}).refusal, PartRefusal::kNone);
}

void check_blocked_client(Primary& primary) {
  primary.client.execute({{"BLPOP", "k", "0.1"}});
  primary.prepare(1, {{"RPUSH", "k", "x"}});
  primary.advance_time(150ms);
  EXPECT_THAT(primary.client.take_replies(), IsEmpty());
  primary.commit(1);
  EXPECT_THAT(primary.client.take_replies(), ElementsAre(R"(["k", "x"])"));
}

void check_blocked_move(Primary& primary) {
  primary.client.execute({{"BLMOVE", "k", "{k}2", "LEFT", "RIGHT", "0"}});
  primary.prepare(1, {{"RPUSH", "{k}2", "first"}});
  primary.other.execute({{"RPUSH", "k", "second"}});
  primary.commit(1);
  EXPECT_THAT(primary.client.execute({{"LRANGE", "{k}2", "0", "-1"}}),
              ElementsAre(R"("second")", R"(["first", "second"])"));
}

void check_slow_write(Primary& primary) {
  primary.client.execute({{"SADD", "k", "a"}, {"SADD", "{k}2", "b"}});
  primary.prepare(1, {{"SCARD", "k"}});
  primary.node.port.settings.commands.max_inline_work = 1;
  EXPECT_THAT(primary.client.execute({{"SUNIONSTORE", "k", "k", "{k}2"}}), IsEmpty());
  primary.commit(1);
  primary.advance_time(100ms);
  EXPECT_THAT(primary.client.take_replies(), ElementsAre("2"));
}

void check_slow_script(Primary& primary) {
  primary.prepare(1, {{"INCR", "k"}});
  primary.client.send({{"EVAL", "for i = 1, 1e6 do end return redis.call('INCR', 'k')", "1", "k"}});
  // The loop ends even if the script is repeated without a pause.
  for (int tick = 0; tick < 10; ++tick) {
    primary.node.port.offload_thread.finish_tasks();
    primary.node.copy.advance_time(50ms);
    primary.node.run_worker();
  }
  EXPECT_EQ(primary.node.port.get_statistics().offloaded_request_count, 1);
  if (primary.node.port.get_statistics().offloaded_request_count > 1) return;
  primary.commit(1);
  primary.advance_time(50ms);
  EXPECT_THAT(primary.client.take_replies(), ElementsAre("2"));
}

void check_migration(Primary& primary) {
  primary.prepare(1, {{"SET", "k", "1"}});
  EXPECT_THAT(primary.client.execute({{"MIGRATION", "BEGIN", "k", "1"}}), IsEmpty());
  EXPECT_EQ(primary.prepare(2, {{"SET", "{k}2", "1"}}).refusal, PartRefusal::kConflict);
  primary.abort(1);
  EXPECT_THAT(primary.client.take_replies(), ElementsAre("OK"));
  EXPECT_THAT(primary.prepare(2, {{"SET", "k", "1"}}).error, StartsWith("MIGRATING"));
  EXPECT_EQ(primary.count_locks(), 0);
}

void check_export_in_migration(Primary& primary) {
  primary.client.execute({{"MIGRATION", "BEGIN", "k", "1"}});
  PrepareRequest request = make_request(1);
  request.slot = get_key_slot("other");
  request.work.exports = {make_token_export("other")};
  EXPECT_THAT(primary.prepare(request).error, StartsWith("MIGRATING"));
  primary.release({.attempt = request.attempt, .slot = request.slot});
  request.work.exports = {make_whole_export("other")};
  const PartResult result = primary.prepare(request);
  EXPECT_EQ(result.error, "");
  EXPECT_TRUE(result.exported_keys.at(0).is_migrating);
}

// --- Other transactions ---

void check_wait_die(Primary& primary) {
  primary.prepare(5, {{"INCR", "k"}});
  send_prepare(primary.client, make_request(6), {{"INCR", "k"}});
  const PartResult refusal = primary.client.take_result().value_or(PartResult());
  EXPECT_EQ(refusal.refusal, PartRefusal::kConflict);
  EXPECT_EQ(refusal.key, "k");
  send_prepare(primary.other, make_request(4), {{"INCR", "k"}});
  EXPECT_FALSE(primary.other.take_result());
  primary.commit(5);
  EXPECT_EQ(primary.other.take_result().value_or(PartResult()).replies, ":2\r\n");
}

void check_future_age(Primary& primary) {
  const UnixMilliseconds time = primary.prepare(1, {{"SET", "k", "1"}}).shard_time;
  PrepareRequest request = make_request(1000 * (time + 60'000));
  request.holds_no_locks = true;
  const PartResult result = primary.prepare(request, {{"SET", "k", "2"}});
  EXPECT_EQ(result.refusal, PartRefusal::kConflict);
  EXPECT_EQ(result.shard_time, time);
}

void check_oldest_waiter_first(Primary& primary) {
  primary.prepare(1, {{"INCR", "k"}});
  PrepareRequest youngest = make_request(3);
  PrepareRequest older = make_request(2);
  youngest.holds_no_locks = older.holds_no_locks = true;
  send_prepare(primary.client, youngest, {{"INCR", "k"}});
  send_prepare(primary.other, older, {{"INCR", "k"}});
  primary.commit(1);
  EXPECT_FALSE(primary.client.take_result());
  EXPECT_EQ(primary.other.take_result().value().replies, ":2\r\n");
  primary.abort(2);
  EXPECT_EQ(primary.client.take_result().value().replies, ":2\r\n");
}

void check_wait_without_lock(Primary& primary) {
  primary.prepare(1, {{"GET", "k"}});
  PrepareRequest request = make_request(2);
  request.holds_no_locks = true;
  request.awaited_keys = {"k"};
  send_prepare(primary.client, request, {});
  EXPECT_FALSE(primary.client.take_result());
  primary.commit(1);
  EXPECT_EQ(primary.client.take_result().value().refusal, PartRefusal::kNone);
  EXPECT_EQ(primary.count_locks(), 0);
}

void check_watches(Primary& primary) {
  PrepareRequest request = make_request(1);
  request.work.watched_keys = {"k"};
  EXPECT_TRUE(primary.prepare(request).has_broken_watch);
  primary.front.execute({{"WATCH", "k"}});
  EXPECT_FALSE(primary.prepare(request).has_broken_watch);
  EXPECT_THAT(primary.client.execute({{"INCR", "k"}}), IsEmpty());
  primary.abort(1);
  const PartResult result = primary.prepare(request, {{"INCR", "{k}2"}});
  EXPECT_TRUE(result.has_broken_watch);
  EXPECT_THAT(result.replies, IsEmpty());
  EXPECT_EQ(primary.count_locks(), 0);
}

void check_watch_of_another_client(Primary& primary) {
  primary.client.execute({{"WATCH", "k"}, {"MULTI"}});
  primary.prepare(1, {{"INCR", "k"}});
  EXPECT_THAT(primary.client.execute({{"EXEC"}}), IsEmpty());
  primary.commit(1);
  EXPECT_THAT(primary.client.take_replies(), ElementsAre("nil"));
}

void check_exports(Primary& primary) {
  primary.client.execute({{"SET", "k", "old"}});
  PrepareRequest request = make_request(1);
  request.work.exports = {make_whole_export("k")};
  const std::size_t memory_bytes = primary.get_database().get_memory_bytes();
  const PartResult result = primary.prepare(request);
  EXPECT_THAT(result.exported_keys.at(0).effects, HasSubstr("old"));
  EXPECT_EQ(result.reserved_bytes, request.export_growth_bytes);
  EXPECT_GE(primary.get_database().get_memory_bytes(), memory_bytes + result.reserved_bytes);
  store::EffectWriter effects;
  effects.write(kSlot, "k", store::effect::SetString{"new"});
  ReleaseRequest commit = primary.make_commit(1);
  commit.effects = effects.take_bytes();
  primary.release(commit);
  EXPECT_THAT(primary.client.execute({{"GET", "k"}}), ElementsAre(R"("new")"));
  EXPECT_EQ(primary.get_database().get_key_locks().get_reserved_bytes(), 0);
}

// --- Limits ---

void check_hot_key(Primary& primary) {
  std::uint64_t number = 1;
  for (; number <= HotKeyCounter::kMaxLockCount + 1; ++number) {
    EXPECT_EQ(primary.prepare(number, {{"INCR", "k"}}).refusal, PartRefusal::kNone);
    primary.commit(number);
  }
  const PartResult result = primary.prepare(number, {{"INCR", "{k}2"}, {"INCR", "k"}});
  EXPECT_EQ(result.refusal, PartRefusal::kHotKey);
  EXPECT_EQ(result.key, "k");
  PrepareRequest forced = make_request(number);
  forced.work.is_forced = true;
  EXPECT_EQ(primary.prepare(forced, {{"INCR", "k"}}).refusal, PartRefusal::kNone);
  primary.commit(number);
  primary.advance_time(2s);
  EXPECT_EQ(primary.prepare(++number, {{"INCR", "k"}}).refusal, PartRefusal::kNone);
}

void check_slow_part(Primary& primary) {
  Command addition{"ZADD", "k"};
  for (int index = 0; index < 1000; ++index)
    addition.insert(addition.end(), 2, std::to_string(index));
  primary.client.execute({addition});
  primary.node.port.settings.commands.max_inline_work = 200;
  const Command removal{"ZPOPMIN", "k", "999"};
  EXPECT_EQ(primary.prepare(1, {removal}).refusal, PartRefusal::kLargeKey);
  PrepareRequest forced = make_request(2);
  forced.work.is_forced = true;
  EXPECT_TRUE(primary.prepare(forced, {removal}).has_writes);
  primary.advance_time(100ms);
  primary.commit(2);
  EXPECT_EQ(primary.node.port.get_statistics().offloaded_request_count, 2);
  EXPECT_THAT(primary.client.execute({{"ZCARD", "k"}}), ElementsAre("1"));
}

void check_size_limits(Primary& primary) {
  PrepareRequest request = make_request(1);
  request.work.is_forced = true;
  const std::string value(kMaxPartEffectsBytes, 'x');
  EXPECT_THAT(primary.prepare(request, {{"SET", "k", value}}).error, HasSubstr("may log"));
  primary.advance_time(1s);
  primary.client.execute({{"SET", "k", std::string(kMaxExportedBytes + 1, 'x')}});
  primary.advance_time(1s);
  request.work.exports = {make_whole_export("k")};
  EXPECT_EQ(primary.prepare(request).refusal, PartRefusal::kLargeKey);
  EXPECT_EQ(primary.count_locks(), 0);
}

void check_memory_limit(Primary& primary) {
  primary.client.execute({{"SET", "{k}2", "1"}});
  primary.prepare(1, {{"SET", "k", "1"}});
  primary.fill_memory();
  EXPECT_THAT(primary.prepare(2, {{"DEL", "{k}2"}, {"SET", "{k}3", "1"}}).error, StartsWith("OOM"));
  EXPECT_EQ(primary.prepare(3, {{"DEL", "{k}2"}}).replies, ":1\r\n");
  PrepareRequest request = make_request(4);
  request.work.exports = {make_whole_export("{k}4")};
  EXPECT_EQ(primary.prepare(request).reserved_bytes, 0);
  primary.commit(1);
  primary.commit(3);
  EXPECT_THAT(primary.client.execute({{"MGET", "k", "{k}2"}}), ElementsAre(R"(["1", nil])"));
}

void check_release_under_pressure(Primary& primary) {
  primary.prepare(1, {{"SET", "k", "1"}});
  primary.node.copy.session->status.space_level = SpaceLevel::kLow;
  EXPECT_THAT(primary.prepare(2, {{"SET", "{k}2", "1"}}).error, HasSubstr("disks"));
  primary.node.copy.session->status.space_level = SpaceLevel::kExhausted;
  primary.node.copy.session->has_full_backlog = true;
  primary.node.port.pause_clients(1h, /*pauses_reads=*/false);
  primary.commit(1);
  EXPECT_THAT(primary.client.execute({{"GET", "k"}}), ElementsAre(R"("1")"));
}

void check_slow_release_at_limits(Primary& primary) {
  PrepareRequest request = make_request(1);
  request.work.is_forced = true;
  primary.prepare(request, {{"SET", "k", std::string(5 * kMiB, 'x')}});
  request = make_request(2);
  request.work.exports = {make_whole_export("{k}2")};
  primary.prepare(request);
  store::EffectWriter effects;
  effects.write(kSlot, "{k}2", store::effect::SetString{std::string(5 * kMiB, 'x')});
  ReleaseRequest large_commit = primary.make_commit(2);
  large_commit.effects = effects.take_bytes();
  primary.node.port.settings.max_memory_bytes = 100 * kMiB;
  primary.fill_memory();
  primary.node.copy.session->status.space_level = SpaceLevel::kCritical;
  primary.advance_time(1s);
  primary.commit(1);
  primary.advance_time(1s);
  primary.release(large_commit);
  EXPECT_EQ(primary.count_locks(), 0);
  EXPECT_THAT(primary.client.execute({{"EXISTS", "k", "{k}2"}}), ElementsAre("2"));
}

// --- Expiry ---

void check_locked_key_does_not_expire(Primary& primary) {
  primary.client.execute({{"SET", "k", "1", "PX", "100"}, {"SET", "{k}2", "2", "PX", "100"}});
  primary.prepare(1, {{"PERSIST", "k"}, {"GET", "{k}2"}});
  primary.advance_time(200ms);
  EXPECT_THAT(primary.client.execute({{"GET", "{k}2"}}), IsEmpty());
  EXPECT_EQ(primary.get_database().get_statistics().key_count, 2);
  primary.commit(1);
  EXPECT_THAT(primary.client.execute({{"GET", "k"}}), ElementsAre("nil", R"("1")"));
}

void check_scan_beside_newer_lock(Primary& primary) {
  primary.client.execute({{"HSET", "{k}2", "old", "1"}, {"PEXPIRE", "{k}2", "100"}});
  primary.prepare(1, {{"SET", "k", "1"}});
  primary.client.execute({{"KEYS", "*"}});
  primary.prepare(2, {{"HDEL", "{k}2", "old"}});
  primary.advance_time(150ms);
  primary.commit(1);
  EXPECT_THAT(primary.client.take_replies(), ElementsAre(HasSubstr("{k}2")));
  primary.commit(2);
  EXPECT_EQ(primary.count_locks(), 0);
}

void check_expired_key(Primary& primary) {
  primary.client.execute({{"SET", "k", "5", "PX", "100"}});
  primary.node.copy.now += 200ms;
  EXPECT_EQ(primary.prepare(1, {{"INCR", "k"}}).replies, ":1\r\n");
  primary.abort(1);
  EXPECT_EQ(primary.get_database().get_statistics().key_count, 0);
}

// --- Copies ---

void check_failover(Primary& primary) {
  primary.prepare(1, {{"INCR", "k"}});
  primary.finisher.send_message("RELEASE", primary.make_commit(1));
  send_prepare(primary.front, make_request(2), {{"INCR", "{k}2"}});
  primary.fail_over();
  primary.advance_time(2s);
  primary.finisher.take_replies();
  EXPECT_THAT(primary.other.execute({{"GET", "{k}2"}}), ElementsAre("nil"));
  EXPECT_THAT(primary.client.execute({{"GET", "k"}}), IsEmpty());
  primary.commit(1);
  EXPECT_THAT(primary.client.take_replies(), ElementsAre(R"("1")"));
}

void check_replica(Primary& primary) {
  Primary replica;
  shard::ScriptedSession& feed = *replica.node.copy.session;
  feed.depose();
  feed.announce_leader("other");
  const auto replicate = [&] {
    feed.deliver(primary.node.copy.session->commit(), /*is_own=*/false);
    primary.node.run_until_idle();
  };
  send_prepare(primary.front, make_request(1), {{"SET", "k", "1"}});
  replicate();
  primary.positions[1] = primary.front.take_result().value().lock_position;
  EXPECT_THAT(replica.client.execute({{"READONLY"}, {"GET", "k"}}), ElementsAre("OK"));
  // The next lock arrives in the same entry, and must not starve the read.
  primary.finisher.send_message("RELEASE", primary.make_commit(1));
  send_prepare(primary.front, make_request(2), {{"SET", "k", "2"}});
  replicate();
  EXPECT_THAT(replica.client.execute(), ElementsAre(R"("1")"));
  EXPECT_EQ(replica.get_database().get_digest(), primary.get_database().get_digest());
}

void check_snapshot(Primary& primary) {
  primary.prepare(1, {{"SET", "k", std::string(100'000, 'x')}});
  store::SnapshotWriter writer(primary.get_database(),
                               {.partition_count = 1, .section_bytes = 999});
  // A dry run must not disturb the snapshot.
  primary.prepare(2, {{"SET", "{k}2", "1"}});
  store::Database loaded;
  while (!writer.is_complete()) writer.run_step();
  while (const auto section = writer.take_section())
    EXPECT_TRUE(loaded.load_snapshot_section(section->effects));
  EXPECT_TRUE(loaded.finish_loading());
  EXPECT_TRUE(loaded.get_key_locks().is_locked(store::locate_key("k")));
  EXPECT_FALSE(loaded.get_key_locks().is_locked(store::locate_key("{k}2")));
}

// Each round takes 10 ms.
void run_move_rounds(shard::ScriptedCopy& source, shard::ScriptedCopy& target, int round_count) {
  for (int round = 0; round < round_count; ++round) {
    source.shard.start_slot_move({1, 1, {{kSlot, kSlot}}});
    for (const auto& [copy, peer] : {std::pair(&source, &target), std::pair(&target, &source)}) {
      copy->session->commit();
      copy->advance_time(10ms);
      for (const std::string& message : std::exchange(copy->sent_messages, {}))
        peer->shard.handle_move_message(message);
    }
  }
}

void check_slot_move(Primary& primary) {
  shard::ScriptedCopy& source = primary.node.copy;
  shard::ScriptedCopy target{1, {}};
  target.session->become_leader();
  const auto run_move = [&](int round_count) { run_move_rounds(source, target, round_count); };
  primary.prepare(5, {{"SET", "k", "1"}});
  // The move refuses new locks for a part of each second.
  std::multiset<PartRefusal> refusals;
  PrepareRequest request = make_request(1);
  request.work.is_forced = true;
  for (int probe = 0; probe < 30; ++probe) {
    run_move(10);
    refusals.insert(primary.prepare(request, {{"SET", "{k}2", "1"}}).refusal);
    primary.abort(1);
  }
  EXPECT_GT(refusals.count(PartRefusal::kConflict), 0);
  EXPECT_GT(refusals.count(PartRefusal::kNone), 15);
  EXPECT_TRUE(source.shard.get_slot_ownership().is_served(kSlot));
  primary.commit(5);
  run_move(30);
  EXPECT_EQ(target.shard.get_database().get_statistics().key_count, 1);
  request.slot = get_key_slot("other");
  EXPECT_EQ(primary.prepare(request, {{"GET", "other"}, {"GET", "k"}}).refusal,
            PartRefusal::kStaleSlots);
}

// A lock begins every 100 ms, and lasts 800 ms.
void check_move_beside_long_locks(Primary& primary) {
  shard::ScriptedCopy& source = primary.node.copy;
  shard::ScriptedCopy target{1, {}};
  target.session->become_leader();
  const auto is_served = [&] { return source.shard.get_slot_ownership().is_served(kSlot); };
  for (std::uint64_t number = 10; number < 110 && is_served(); ++number) {
    primary.prepare(number, {{"SET", fmt::format("{{k}}{}", number), "1"}});
    primary.abort(number - 8);
    run_move_rounds(source, target, 10);
  }
  EXPECT_FALSE(is_served());
}

void check_throttled_slot(Primary& primary) {
  shard::ScriptedCopy& source = primary.node.copy;
  source.shard.start_slot_move({1, 1, {{kSlot, kSlot}}});
  primary.advance_time(10ms);
  // The target takes nothing, so these exceed the backlog that a move allows.
  const std::string value(kMiB, 'x');
  for (int count = 0; count < 20 && source.shard.get_slot_ownership().is_admitted(kSlot, true);
       ++count) {
    primary.client.execute({{"SET", "k", value}});
    primary.advance_time(10ms);
  }
  ASSERT_FALSE(source.shard.get_slot_ownership().is_admitted(kSlot, true));
  PrepareRequest request = make_request(1);
  request.slot = get_key_slot("other");
  send_prepare(primary.front, request, {{"SET", "other", "1"}, {"SET", "{k}2", "1"}});
  EXPECT_FALSE(primary.front.take_result());
  // Writes do not wait for a silent target.
  for (int count = 0; count < 6; ++count) primary.advance_time(100ms);
  EXPECT_EQ(primary.count_locks(), 1);
}

void check_lost_slot(Primary& primary) {
  primary.prepare(1, {{"SET", "k", "1"}});
  primary.node.copy.shard.correct_slots(0, {{0, 0}});
  primary.node.run_until_idle();
  EXPECT_FALSE(primary.node.copy.shard.get_slot_ownership().is_owned(kSlot));
  EXPECT_EQ(primary.count_locks(), 0);
}

// --- Reads without locks ---

void check_validation(Primary& primary) {
  primary.client.execute({{"SET", "k", "1"}, {"SET", "{k}2", "1", "PX", "100"}});
  const PartResult result = primary.read({{"MGET", "k", "{k}2"}});
  EXPECT_EQ(primary.node.port.get_statistics().read_key_count, 2);
  EXPECT_EQ(result.replies, "*2\r\n$1\r\n1\r\n$1\r\n1\r\n");
  primary.client.execute({{"SET", "{k}3", "1"}});
  primary.prepare(1, {{"INCR", "k"}});
  primary.abort(1);
  EXPECT_TRUE(primary.is_unchanged(result, "k"));
  primary.client.send({{"SET", "k", "1"}});
  EXPECT_FALSE(primary.is_unchanged(result, "k"));
  EXPECT_FALSE(primary.is_unchanged(result, "k"));
  primary.node.copy.now += 200ms;
  EXPECT_FALSE(primary.is_unchanged(result, "{k}2"));
}

void check_validation_of_locked_key(Primary& primary) {
  const PartResult result = primary.read({{"GET", "k"}});
  primary.prepare(1, {{"INCR", "k"}});
  primary.client.send_message("VALIDATE", ValidateRequest{result.read_position, {"k"}});
  EXPECT_FALSE(primary.client.take_result());
  primary.commit(1);
  EXPECT_EQ(primary.client.take_result().value().refusal, PartRefusal::kChanged);
}

void check_lost_history(Primary& primary) {
  const auto survives = [&](const std::function<void()>& event) {
    primary.client.execute({{"SET", "k", "1"}});
    const PartResult result = primary.read({{"GET", "k"}});
    event();
    primary.read({{"GET", "k"}});
    return primary.is_unchanged(result, "k");
  };
  EXPECT_TRUE(survives([] {}));
  EXPECT_FALSE(survives([&] { primary.client.execute({{"FLUSHALL"}}); }));
  EXPECT_FALSE(survives([&] { primary.fail_over(); }));
  EXPECT_FALSE(survives([&] {
    for (int tick = 0; tick < 300; ++tick) primary.advance_time(50ms);
    primary.client.execute({{"INCR", "k"}});
  }));
  EXPECT_FALSE(survives([&] {
    primary.client.execute({{"INCR", "k"}});
    for (int index = 0; index < 20'000; ++index)
      primary.client.execute({{"INCR", std::to_string(index % 2)}});
  }));
}

struct Rule {
  std::string_view name;
  void (*check)(Primary& primary);
  std::vector<std::string_view> detected_bugs = {};
};

std::ostream& operator<<(std::ostream& stream, const Rule& rule) { return stream << rule.name; }

const Rule kRules[] = {
    {"CommitAppliesTheDryRunOnce", check_commit, {"bug_release_without_cause"}},
    {"AbortLeavesNoTrace", check_abort},
    {"LateDuplicateNeverCommits", check_duplicates, {"bug_commit_lock_at_other_position"}},
    {"TwoPartsOfOneAttemptAreIndependent", check_two_parts_of_one_attempt},
    {"InvalidMessageChangesNothing", check_invalid_messages},
    {"ExclusiveLockDelaysOnlyItsKey", check_exclusive_lock, {"bug_read_locked_key"}},
    {"SharedLockDelaysOnlyWrites",
     check_shared_lock,
     {"bug_write_key_with_shared_lock", "bug_skip_shared_lock"}},
    {"ReadWaitsForAnUncommittedRelease",
     check_uncommitted_release,
     {"bug_read_version_before_release"}},
    {"ReleaseWakesOnlyItsWaiters", check_targeted_wakeup},
    {"WaitingWriterRefusesNewSharedLocks", check_waiting_writer, {"bug_ignore_lock_claims"}},
    {"WaiterKeepsItsClaimToAReleasedKey", check_waiter_with_two_keys},
    {"CountWaitsOnlyForOlderLocks", check_count},
    {"FlushRefusesNewLocks", check_flush},
    {"BlockedPopDoesNotTimeOutAtALock", check_blocked_client},
    {"BlockedMoveWaitsForItsDestination", check_blocked_move},
    {"RecordGroupWaitsForASharedLock", check_slow_write},
    {"SlowRequestRunsAgainOnlyAfterTheRelease",
     check_slow_script,
     {"bug_repeat_slow_request_at_lock"}},
    {"MigrationExcludesLocks", check_migration},
    {"MigrationLeavesExportsToTheHome", check_export_in_migration},
    {"OlderWaitsAndYoungerIsRefused", check_wait_die, {"bug_wait_for_older_lock"}},
    {"AgeInTheFutureNeverWaits", check_future_age, {"bug_wait_with_future_age"}},
    {"OldestWaiterLocksFirst", check_oldest_waiter_first},
    {"WaitWithoutLockLogsNothing", check_wait_without_lock},
    {"WatchedKeyIsCheckedAndLocked", check_watches},
    {"CommitBreaksOtherWatches", check_watch_of_another_client},
    {"ExportedKeyTakesTheChangesOfTheHome", check_exports},
    {"HotKeyIsRefusedUnlessForced", check_hot_key},
    {"SlowPartIsRefusedUnlessForced", check_slow_part},
    {"OversizedPartLocksNothing", check_size_limits},
    {"MemoryLimitRefusesOnlyNewGrowth", check_memory_limit},
    {"ReleaseIgnoresLimitsAndPauses", check_release_under_pressure},
    {"SlowReleaseIgnoresLimitsToo", check_slow_release_at_limits},
    {"LockedKeyDoesNotExpire", check_locked_key_does_not_expire},
    {"ScanDoesNotExpireALockedKey", check_scan_beside_newer_lock},
    {"ExpiryIsNoPartOfTheDryRun", check_expired_key},
    {"LocksFollowTheUndoOfAFailover", check_failover},
    {"ReplicaReadWaitsForTheRelease", check_replica, {"bug_read_locked_key"}},
    {"SnapshotHasTheLocks", check_snapshot, {"bug_lose_locks_in_snapshot"}},
    {"SlotFreezesOnlyWithoutLocks", check_slot_move, {"bug_freeze_locked_slot"}},
    {"DrainOutlastsSlowHomes", check_move_beside_long_locks, {"bug_keep_drain_duration"}},
    {"MoveThrottlesEveryKeyOfAPart", check_throttled_slot, {"bug_part_ignores_move_throttle"}},
    {"LostSlotLosesItsLocks", check_lost_slot},
    {"ValidationFindsEachChange", check_validation, {"bug_skip_validation"}},
    {"ValidationWaitsForALock", check_validation_of_locked_key},
    {"ValidationFailsWithoutTheHistory", check_lost_history, {"bug_ignore_overwritten_changes"}},
};

class ParticipantTest : public testing::TestWithParam<Rule> {
 protected:
  static void check_rule() { GetParam().check(*std::make_unique<Primary>()); }
};

INSTANTIATE_TEST_SUITE_P(Rules, ParticipantTest, testing::ValuesIn(kRules),
                         [](const auto& info) { return std::string(info.param.name); });

TEST_P(ParticipantTest, HoldsOnlyWithoutItsBugs) {
  check_rule();
  static std::string_view enabled_bug;
  injection_handler = [](std::string_view name) { return name == enabled_bug; };
  const absl::Cleanup disable_bugs = [] { injection_handler = nullptr; };
  for (const std::string_view bug : GetParam().detected_bugs) {
    enabled_bug = bug;
    testing::TestPartResultArray failures;
    {
      const testing::ScopedFakeTestPartResultReporter reporter(&failures);
      check_rule();
    }
    EXPECT_GT(failures.size(), 0) << bug;
  }
}

}  // namespace
}  // namespace keelkv::server::cross_shard
