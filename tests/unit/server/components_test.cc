// This file tests the parts of the server that need no worker.
#include <gmock/gmock.h>

#include "server/command_log.h"
#include "server/hot_keys.h"
#include "server/port_placement.h"
#include "server/request_buffer.h"
#include "server/runtime_settings.h"

namespace keelkv::server {
namespace {

using testing::ElementsAre;

TEST(RequestBufferTest, RewindRepeatsUnconsumedRequestsBeforeIncompleteOne) {
  RequestBuffer buffer;
  std::vector<std::string_view> arguments;
  buffer.append("*1\r\n$1\r\na\r\n*1\r\n$1\r\nb\r\n*2\r\n$3\r\nccc\r\n$1");
  buffer.consume(buffer.parse_next(arguments).byte_count);
  EXPECT_EQ(buffer.parse_next(arguments).status, resp::ParseStatus::kComplete);
  EXPECT_EQ(buffer.parse_next(arguments).status, resp::ParseStatus::kIncomplete);
  buffer.rewind();
  buffer.append("\r\nd\r\n");
  arguments.clear();
  buffer.parse_next(arguments);
  buffer.parse_next(arguments);
  EXPECT_THAT(arguments, ElementsAre("b", "ccc", "d"));
}

TEST(PortPlacementTest, ConnectionGoesToTheWorkerWithTheFewest) {
  PortPlacement placement(3);
  for (const std::size_t expected_index : {0, 1, 2, 0, 1, 2})
    EXPECT_EQ(placement.assign_connection(), expected_index);
  placement.release_connection(1);
  placement.release_connection(1);
  for (const std::size_t expected_index : {1, 1, 2})
    EXPECT_EQ(placement.assign_connection(), expected_index);
}

TEST(PortPlacementTest, ManyShardsHaveTheSameWorkerOnEveryNodeAndEvenlySpreadPrimaries) {
  constexpr ShardId kShardCount = 64;
  for (const std::size_t worker_count : {3, 4, 6, 8}) {
    std::set<std::pair<ShardId, std::size_t>> assignments;
    for (std::uint32_t site_index = 0; site_index < 3; ++site_index) {
      PortPlacement placement(worker_count);
      PortPlacement::Copies copies;
      for (ShardId id = 0; id < kShardCount; ++id) {
        copies.push_back({id, static_cast<std::uint16_t>(id), (id + site_index) % 3});
      }
      placement.assign_copies(copies);
      std::vector<int> primary_counts(worker_count);
      for (const control::CopyAssignment& copy : copies) {
        const std::size_t worker_index = placement.find_worker_index(copy.shard_id).value();
        assignments.emplace(copy.shard_id, worker_index);
        if (copy.preference_rank == 0) ++primary_counts[worker_index];
      }
      EXPECT_LE(std::ranges::max(primary_counts) - std::ranges::min(primary_counts), 1);
    }
    EXPECT_EQ(assignments.size(), kShardCount) << worker_count;
  }
}

TEST(PortPlacementTest, SpreadsPrimariesAndKeepsWorkerOfReusedPort) {
  PortPlacement placement(2);
  PortPlacement::Copies copies;
  for (std::uint16_t index = 0; index < 6; ++index) {
    copies.push_back({.shard_id = index, .port_index = index, .preference_rank = index % 3U});
  }
  placement.assign_copies(copies);
  EXPECT_EQ(placement.find_worker_index(0), 0);
  EXPECT_EQ(placement.find_worker_index(3), 1);

  copies = {{.shard_id = 9, .port_index = 3}};
  EXPECT_THAT(placement.assign_copies(copies), testing::Each(testing::IsEmpty()));
  EXPECT_EQ(placement.find_worker_index(9), 1);
  EXPECT_EQ(placement.find_worker_index(3), std::nullopt);

  copies.push_back({.shard_id = 10, .port_index = 6});
  EXPECT_THAT(placement.assign_copies(copies), ElementsAre(ElementsAre(6), testing::IsEmpty()));
}

TEST(HotKeysTest, FindsFrequentKeyAmongManyAndForgetsIt) {
  const MonotonicTime start;
  HotKeys hot_keys(start);
  for (int index = 0; index < 1'000'000; ++index) {
    hot_keys.record_access(index % 16 == 0 ? "hot" : std::to_string(index));
  }
  const HotKeys::Estimate estimate = hot_keys.get_estimates(1, start + 1s).at(0);
  EXPECT_EQ(estimate.key, "hot");
  EXPECT_NEAR(estimate.accesses_per_second, 62'500, 12'500);

  hot_keys.advance_time(start + HotKeys::kWindow);
  hot_keys.advance_time(start + (2 * HotKeys::kWindow));
  EXPECT_THAT(hot_keys.get_estimates(1, start + (2 * HotKeys::kWindow)), testing::IsEmpty());
}

TEST(CommandLogTest, BoundsEntriesAndArguments) {
  CommandLog log;
  const std::string word(200, 'x');
  const std::vector<std::string_view> arguments(40, word);
  for (int index = 0; index < 3; ++index) log.add_entry({}, arguments, 2);
  ASSERT_EQ(log.get_entries().size(), 2);
  const CommandLog::Entry& entry = log.get_entries().front();
  EXPECT_EQ(entry.id, 2);
  EXPECT_THAT(entry.arguments.front(), testing::EndsWith("x... (72 more bytes)"));
  EXPECT_EQ(entry.arguments.back(), "... (9 more arguments)");
}

TEST(RuntimeSettingsTest, AppliesCanonicalOverrides) {
  ParameterValues overrides;
  ASSERT_TRUE(set_parameter(overrides, "Notify-Keyspace-Events", "xK$"));
  ASSERT_TRUE(set_parameter(overrides, "maxmemory", "2GB"));
  ASSERT_TRUE(set_parameter(overrides, "list-max-ziplist-size", "-1"));
  const RuntimeSettings settings = make_runtime_settings({}, {.max_memory_bytes = kGiB}, overrides);
  EXPECT_EQ(settings.values.at("notify-keyspace-events"), "$xK");
  EXPECT_EQ(settings.commands.enabled_event_classes,
            commands::kStringEvent | commands::kExpiredEvent);
  EXPECT_EQ(settings.max_memory_bytes, kGiB);
  EXPECT_EQ(settings.values.at("list-max-listpack-size"), "-1");
}

TEST(RuntimeSettingsTest, RejectsInvalidValues) {
  ParameterValues overrides;
  EXPECT_FALSE(set_parameter(overrides, "maxmemory", "9223372036854775807gb"));
  EXPECT_FALSE(set_parameter(overrides, "timeout", "-1"));
  EXPECT_FALSE(set_parameter(overrides, "maxmemory-policy", "allkeys-lru"));
  EXPECT_FALSE(set_parameter(overrides, "notify-keyspace-events", "?"));
  EXPECT_EQ(set_parameter(overrides, "", "1").error().code, ErrorCode::kNotFound);
  EXPECT_TRUE(overrides.empty());
}

}  // namespace
}  // namespace keelkv::server
