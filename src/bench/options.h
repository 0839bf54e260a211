#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/slot.h"
#include "io/credentials.h"
#include "io/endpoint.h"
#include "io/event_loop.h"

namespace keelkv::bench {

enum class WorkloadKind : std::uint8_t { kGame, kStrings, kLeaderboard, kPlayers, kSettlement };
enum class SettlementMethod : std::uint8_t { kTransaction, kScript, kBoth };
enum class RecordFormat : std::uint8_t { kJson, kProtobuf, kCompressed };

inline constexpr std::uint32_t kSettlementPlayerCount = 10;

// Determines every key and value.
struct DatasetOptions {
  WorkloadKind workload = WorkloadKind::kGame;
  std::uint32_t seed = 0;
  // Players, string keys, leaderboard members, or groups of kSettlementPlayerCount players.
  std::uint32_t item_count = 100'000;
  std::uint32_t leaderboard_count = 64;
  SlotRange slots{0, kSlotCount - 1};  // The items are spread over these.
  // Only WorkloadKind::kStrings uses it.
  std::uint32_t value_bytes = 100;
  bool has_ttl = false;
  // Gives each thread items in every shard, instead of one range of slots.
  bool scatters_slots = false;
  // These are for WorkloadKind::kPlayers. If `records` is not null, they replace generated ones.
  RecordFormat record_format = RecordFormat::kJson;
  std::shared_ptr<const std::vector<std::string>> records;
  // These are for WorkloadKind::kSettlement, whose leaderboard has at least `member_count` members.
  SettlementMethod settlement_method = SettlementMethod::kBoth;
  std::uint32_t member_count = 1'000'000;

  bool operator==(const DatasetOptions&) const = default;
};

struct Options {
  std::vector<io::Endpoint> seed_endpoints;
  // The seeds of each site that has clients. If this is not empty, it replaces `seed_endpoints`.
  std::map<std::string, std::vector<io::Endpoint>> seeds_by_site;
  // Maps the first client port of each data node to its site.
  std::map<io::Endpoint, std::string> server_sites;
  // Carries the connections from `client_site` to the servers of other sites.
  std::optional<io::Endpoint> relay;
  std::string client_site;  // This is set only in the options of a ClientGroup.
  DatasetOptions dataset;
  io::Credentials connection;
  io::EventLoopOptions event_loop;

  double write_fraction = 1.0 / 6;
  // The exponent of the Zipf distribution over each thread's items, from 0 (uniform) to below 1.
  double skew = 0.9;
  // These are for WorkloadKind::kPlayers. `cold_fraction` of the requests go to any player.
  double online_fraction = 0.1;
  double cold_fraction = 0;
  // Four million players with sessions of an hour, at 1.8 million requests per second.
  std::uint32_t requests_per_login = 1600;

  std::uint32_t thread_count = 2;
  std::uint32_t connection_count = 200;
  std::uint32_t pipeline_depth = 1;

  // One measurement per element, in requests per second. 0 is a closed loop.
  std::vector<double> rates = {0};
  // Arrival times are rounded up to a multiple of this, as for a client that batches requests.
  Duration arrival_interval{};
  double load_rate = 0;  // The load sends at most this many writes per second. 0 is no limit.
  // If this is set, the load and the audit have only this many requests in flight to each shard.
  std::optional<std::uint32_t> scan_pipeline_depth;
  Duration warmup = 1s;
  Duration duration = 10s;
  std::optional<std::uint64_t> request_limit;
  Duration request_timeout = 5s;
  // If this is false, a refusal such as CLUSTERDOWN ends a measured request, and delays no other.
  bool retries_refusals = true;
  // If this is false, a MOVED changes only the slot that it names.
  bool reloads_slot_map = true;
  Duration report_interval = 1s;
  // Follows each measured write with WAITAOF 1 1 0, the closest that Valkey comes to durability.
  bool waits_for_aof = false;

  bool should_audit = true;
  bool prints_progress = true;
  std::string state_file;
};

}  // namespace keelkv::bench
