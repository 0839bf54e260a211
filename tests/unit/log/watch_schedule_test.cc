#include <gtest/gtest.h>

#include <map>

#include "log/client/log_client.h"
#include "log/protocol/messages.h"
#include "unit/log/fake_environment.h"

namespace keelkv::log {
namespace {

class WatchRecorder final : public FakeEnvironment {
 public:
  MonotonicTime get_time() const override { return now; }
  void send(ConnectionId /*connection*/, std::string_view head,
            std::string_view /*payload*/) override {
    if (decode_message_header(head).value().has_body<Watch>()) ++watch_counts[now];
  }

  MonotonicTime now{10s};
  std::map<MonotonicTime, int> watch_counts;
};

class IgnoringListener final : public SessionListener {
  void apply_entry(const EntryView& /*entry*/, bool /*is_own*/) override {}
  void handle_leadership_started() override {}
  void handle_commit(Lsn /*commit_lsn*/) override {}
  void handle_confirmation() override {}
  void handle_leadership_ended() override {}
  void handle_snapshot_required(bool /*has_diverged*/) override {}
};

TEST(WatchScheduleTest, EachShardRepeatsItsWatchOncePerSecondAtItsOwnTime) {
  constexpr ShardId kShardCount = 16;
  constexpr ShardId kWorkerCount = 4;
  WatchRecorder environment;
  IgnoringListener listener;
  LeaseTable lease_table;
  const std::unique_ptr<LogClient> client = LogClient::create({}, environment, lease_table, 1);
  const NodeAddress node{"log", "a", "localhost", 1};
  std::vector<std::unique_ptr<LogSession>> sessions;
  sessions.reserve(kShardCount);
  for (ShardId index = 0; index < kShardCount; ++index)
    sessions.push_back(client->open_session({index * kWorkerCount, {node}}, listener));
  client->poll();
  client->handle_connected(node.port);
  client->poll();

  environment.watch_counts.clear();
  for (const MonotonicTime end_time = environment.now + 1s; environment.now < end_time;) {
    environment.now += 1ms;
    client->poll();
  }
  EXPECT_EQ(environment.watch_counts.size(), kShardCount);
  for (const auto& [time, watch_count] : environment.watch_counts) EXPECT_EQ(watch_count, 1);
}

}  // namespace
}  // namespace keelkv::log
