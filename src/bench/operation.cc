#include "bench/operation.h"

#include <array>
#include <limits>

#include "bench/command_encoding.h"
#include "bench/player_operations.h"
#include "bench/reply_reader.h"
#include "bench/settlement_operations.h"
#include "resp/numbers.h"

namespace keelkv::bench {
namespace {

// This is longer than any run, so a missing key is always a wrong answer.
constexpr std::string_view kTtlSeconds = "604800";
constexpr std::string_view kInventoryFieldPrefix = "item";
constexpr std::uint32_t kVersionedInventoryFieldCount = 3;
constexpr std::uint32_t kPageSize = 10;
constexpr std::size_t kResultBytes = 64;
const Script kSettleScript(R"(
if tonumber(redis.call('HGET', KEYS[1], 'matches')) >= tonumber(ARGV[1]) then return 0 end
redis.call('HSET', KEYS[1], 'matches', ARGV[1])
redis.call('SET', KEYS[2], ARGV[2], 'EX', ARGV[3])
return 1)");

std::optional<Version> parse_version(std::string_view text) {
  const std::int64_t value = resp::parse_int64(text).value_or(-1);
  return std::in_range<Version>(value) ? std::optional<Version>(value) : std::nullopt;
}

bool check_ok(const Dataset&, Ledger&, const LoadRequest&, std::string_view replies) {
  return replies.starts_with("+OK\r\n");
}

template <std::int64_t kExpected>
bool check_integer(const Dataset&, Ledger&, const LoadRequest&, std::string_view replies) {
  return ReplyReader(replies).read_integer() == kExpected;
}

// Loading adds no element if a request is repeated, so any count is right.
bool check_any_count(const Dataset&, Ledger&, const LoadRequest&, std::string_view replies) {
  return ReplyReader(replies).read_integer() >= 0;
}

// These operations use strings. Each kind gives the key and the size of an item's string.

struct PlainString {
  static Name make_key(const Dataset& dataset, Item item) { return dataset.make_short_key(item); }
  static std::size_t get_size(const Dataset& dataset, Item) {
    return dataset.get_options().value_bytes;
  }
  static bool has_ttl(const Dataset& dataset) { return dataset.get_options().has_ttl; }
};

struct SessionString {
  static Name make_key(const Dataset& dataset, Item item) {
    return dataset.make_key("session:", item);
  }
  static std::size_t get_size(const Dataset& dataset, Item item) {
    return dataset.get_session_bytes(item);
  }
  static bool has_ttl(const Dataset&) { return true; }
};

struct MatchRecord {
  static Name make_key(const Dataset& dataset, Item item) {
    return dataset.make_key("match:", item);
  }
  static std::size_t get_size(const Dataset& dataset, Item item) {
    return dataset.get_match_bytes(item);
  }
  static bool has_ttl(const Dataset&) { return false; }
};

template <typename Kind>
void encode_set(const Dataset& dataset, const LoadRequest& request, std::string& output) {
  const Name key = Kind::make_key(dataset, request.value.item);
  const GeneratedValue value{dataset, request, Kind::get_size(dataset, request.value.item)};
  if (Kind::has_ttl(dataset)) {
    append_command(output, "SET", key, value, "EX", kTtlSeconds);
  } else {
    append_command(output, "SET", key, value);
  }
}

template <typename Kind>
void encode_get(const Dataset& dataset, const LoadRequest& request, std::string& output) {
  append_command(output, "GET", Kind::make_key(dataset, request.value.item));
}

template <typename Kind>
bool check_get(const Dataset& dataset, Ledger& ledger, const LoadRequest& request,
               std::string_view replies) {
  const Item item = request.value.item;
  return ledger.check_version(
      request.value, request.version,
      dataset.parse_value(item, Kind::get_size(dataset, item), ReplyReader(replies).read_string()));
}

void encode_refresh_session(const Dataset& dataset, const LoadRequest& request,
                            std::string& output) {
  append_command(output, "EXPIRE", SessionString::make_key(dataset, request.value.item),
                 kTtlSeconds);
}

// These operations use inventories.

Name make_inventory_key(const Dataset& dataset, const LoadRequest& request) {
  return dataset.make_key("inventory:", request.value.item);
}

Name make_inventory_field(std::uint32_t index) {
  return Name().append(kInventoryFieldPrefix).append_hex(index, 4);
}

std::uint32_t get_inventory_index(const Dataset& dataset, const LoadRequest& request) {
  return request.random_detail % dataset.get_inventory_size(request.value.item);
}

void encode_load_inventory(const Dataset& dataset, const LoadRequest& request,
                           std::string& output) {
  const std::uint32_t size = dataset.get_inventory_size(request.value.item);
  begin_command(output, 2 * size, "HSET", make_inventory_key(dataset, request), "gold", "0",
                "loadout", "0", "matches", "0");
  for (std::uint32_t index = 0; index < size; ++index) {
    append_argument(output, make_inventory_field(index));
    append_argument(output, dataset.get_quantity(request.value.item, index));
  }
}

void encode_read_quantity(const Dataset& dataset, const LoadRequest& request, std::string& output) {
  append_command(output, "HGET", make_inventory_key(dataset, request),
                 make_inventory_field(get_inventory_index(dataset, request)));
}

bool check_quantity(const Dataset& dataset, Ledger&, const LoadRequest& request,
                    std::string_view replies) {
  return parse_version(ReplyReader(replies).read_string()) ==
         dataset.get_quantity(request.value.item, get_inventory_index(dataset, request));
}

void encode_read_versioned_field(const Dataset& dataset, const LoadRequest& request,
                                 std::string& output) {
  const std::string_view field = request.value.field == Field::kLoadout ? "loadout" : "matches";
  append_command(output, "HGET", make_inventory_key(dataset, request), field);
}

bool check_versioned_field(const Dataset&, Ledger& ledger, const LoadRequest& request,
                           std::string_view replies) {
  return ledger.check_version(request.value, request.version,
                              parse_version(ReplyReader(replies).read_string()));
}

void encode_read_inventory(const Dataset& dataset, const LoadRequest& request,
                           std::string& output) {
  append_command(output, "HGETALL", make_inventory_key(dataset, request));
}

bool check_inventory_field(const Dataset& dataset, Ledger& ledger, const LoadRequest& request,
                           std::string_view field, std::optional<Version> value) {
  const Item item = request.value.item;
  if (field.starts_with(kInventoryFieldPrefix)) {
    const auto index = parse_hex(field.substr(kInventoryFieldPrefix.size()));
    return index && value == dataset.get_quantity(item, *index);
  }
  if (field == "gold") return ledger.check_counter(request.value, request.version, value);
  if (field == "loadout") return ledger.check_version({item, Field::kLoadout}, 0, value);
  return field == "matches" && ledger.check_version({item, Field::kMatchCount}, 0, value);
}

bool check_inventory(const Dataset& dataset, Ledger& ledger, const LoadRequest& request,
                     std::string_view replies) {
  const std::size_t field_count =
      dataset.get_inventory_size(request.value.item) + kVersionedInventoryFieldCount;
  ReplyReader reader(replies);
  if (reader.read_array_size() != 2 * field_count) return false;
  for (std::size_t index = 0; index < field_count; ++index) {
    const std::string_view field = reader.read_string();
    const std::optional<Version> value = parse_version(reader.read_string());
    if (!check_inventory_field(dataset, ledger, request, field, value)) return false;
  }
  return true;
}

void encode_add_gold(const Dataset& dataset, const LoadRequest& request, std::string& output) {
  append_command(output, "HINCRBY", make_inventory_key(dataset, request), "gold", "1");
}

bool check_added_gold(const Dataset&, Ledger& ledger, const LoadRequest& request,
                      std::string_view replies) {
  return ledger.check_counter(request.value, request.version + 1,
                              ReplyReader(replies).read_integer());
}

void encode_set_loadout(const Dataset& dataset, const LoadRequest& request, std::string& output) {
  append_command(output, "HSET", make_inventory_key(dataset, request), "loadout", request.version);
}

// These operations settle a match.

void encode_settle_with_script(const Dataset& dataset, const LoadRequest& request,
                               std::string& output) {
  append_command(output, Script::get_command(request), kSettleScript.get_argument(request), "2",
                 make_inventory_key(dataset, request),
                 dataset.make_key("result:", request.value.item), request.version,
                 GeneratedValue{dataset, request, kResultBytes}, kTtlSeconds);
}

void encode_settle_with_transaction(const Dataset& dataset, const LoadRequest& request,
                                    std::string& output) {
  append_command(output, "MULTI");
  append_command(output, "HSET", make_inventory_key(dataset, request), "matches", request.version);
  append_command(output, "SET", dataset.make_key("result:", request.value.item),
                 GeneratedValue{dataset, request, kResultBytes}, "EX", kTtlSeconds);
  append_command(output, "EXEC");
}

bool check_settlement_transaction(const Dataset&, Ledger&, const LoadRequest&,
                                  std::string_view replies) {
  return replies.starts_with("+OK\r\n+QUEUED\r\n+QUEUED\r\n*2\r\n:0\r\n+OK\r\n");
}

// These operations use leaderboards.

Name make_leaderboard_key(const Dataset& dataset, const LoadRequest& request) {
  return dataset.make_key("leaderboard:", dataset.get_first_member(request.value.item));
}

void encode_load_scores(const Dataset& dataset, const LoadRequest& request, std::string& output) {
  const Item first = request.value.item;
  const std::uint32_t count =
      std::min(Dataset::kMembersPerBlock, dataset.get_options().item_count - first);
  begin_command(output, 2 * count, "ZADD", make_leaderboard_key(dataset, request));
  for (Item item = first; item < first + count; ++item) {
    append_argument(output, dataset.compute_score(item, 0));
    append_argument(output, Dataset::make_member(item));
  }
}

void encode_update_score(const Dataset& dataset, const LoadRequest& request, std::string& output) {
  append_command(output, "ZADD", make_leaderboard_key(dataset, request),
                 dataset.compute_score(request.value.item, request.version),
                 Dataset::make_member(request.value.item));
}

void encode_read_score(const Dataset& dataset, const LoadRequest& request, std::string& output) {
  append_command(output, "ZSCORE", make_leaderboard_key(dataset, request),
                 Dataset::make_member(request.value.item));
}

bool check_score(const Dataset& dataset, Ledger& ledger, const LoadRequest& request,
                 std::string_view replies) {
  return ledger.check_version(
      request.value, request.version,
      dataset.parse_score(request.value.item, ReplyReader(replies).read_score()));
}

void encode_read_rank(const Dataset& dataset, const LoadRequest& request, std::string& output) {
  append_command(output, "ZREVRANK", make_leaderboard_key(dataset, request),
                 Dataset::make_member(request.value.item));
}

// Other threads change the other members' scores, so only the range of the rank is known.
bool check_rank(const Dataset& dataset, Ledger&, const LoadRequest& request,
                std::string_view replies) {
  const std::int64_t rank = ReplyReader(replies).read_integer();
  return rank >= 0 && rank < dataset.get_member_count(request.value.item);
}

// Half of the requests are for the top page, and half for a page at any depth.
std::uint32_t get_page_start(const Dataset& dataset, const LoadRequest& request) {
  const std::uint32_t member_count = dataset.get_member_count(request.value.item);
  return request.random_detail % 2 == 0 ? 0 : request.random_detail / 2 % member_count;
}

void encode_read_page(const Dataset& dataset, const LoadRequest& request, std::string& output) {
  const std::int64_t start = get_page_start(dataset, request);
  append_command(output, "ZREVRANGE", make_leaderboard_key(dataset, request), start,
                 start + kPageSize - 1, "WITHSCORES");
}

bool check_page(const Dataset& dataset, Ledger&, const LoadRequest& request,
                std::string_view replies) {
  const std::uint32_t member_count = dataset.get_member_count(request.value.item);
  const std::size_t row_count =
      std::min(kPageSize, member_count - get_page_start(dataset, request));
  ReplyReader reader(replies);
  if (reader.read_array_size() != 2 * row_count) return false;
  std::pair<std::int64_t, Item> previous_row{std::numeric_limits<std::int64_t>::max(), 0};
  for (std::size_t index = 0; index < row_count; ++index) {
    const std::optional<Item> member = Dataset::parse_member(reader.read_string());
    const std::int64_t score = reader.read_score();
    if (!member || *member - dataset.get_first_member(request.value.item) >= member_count ||
        !dataset.parse_score(*member, score) || std::pair(score, *member) >= previous_row) {
      return false;
    }
    previous_row = {score, *member};
  }
  return true;
}

// These are the operations.

constexpr Operation kSetString{.name = "set",
                               .write_kind = WriteKind::kStore,
                               .encode = encode_set<PlainString>,
                               .check = check_ok};
constexpr Operation kGetString{
    .name = "get", .encode = encode_get<PlainString>, .check = check_get<PlainString>};

constexpr Operation kCreateSession{.name = "create_session",
                                   .write_kind = WriteKind::kStore,
                                   .encode = encode_set<SessionString>,
                                   .check = check_ok};
constexpr Operation kRefreshSession{.name = "refresh_session",
                                    .write_kind = WriteKind::kRefresh,
                                    .encode = encode_refresh_session,
                                    .check = check_integer<1>};
constexpr Operation kReadSession{
    .name = "read_session", .encode = encode_get<SessionString>, .check = check_get<SessionString>};

constexpr Operation kLoadInventory{.name = "load_inventory",
                                   .write_kind = WriteKind::kStore,
                                   .encode = encode_load_inventory,
                                   .check = check_any_count};
constexpr Operation kReadQuantity{
    .name = "read_quantity", .encode = encode_read_quantity, .check = check_quantity};
constexpr Operation kReadLoadout{.name = "read_loadout",
                                 .field = Field::kLoadout,
                                 .encode = encode_read_versioned_field,
                                 .check = check_versioned_field};
constexpr Operation kReadMatchCount{.name = "read_match_count",
                                    .field = Field::kMatchCount,
                                    .encode = encode_read_versioned_field,
                                    .check = check_versioned_field};
constexpr Operation kReadInventory{.name = "read_inventory",
                                   .field = Field::kGold,
                                   .encode = encode_read_inventory,
                                   .check = check_inventory};
constexpr Operation kAddGold{.name = "add_gold",
                             .field = Field::kGold,
                             .write_kind = WriteKind::kIncrement,
                             .encode = encode_add_gold,
                             .check = check_added_gold};
constexpr Operation kSetLoadout{.name = "set_loadout",
                                .field = Field::kLoadout,
                                .write_kind = WriteKind::kStore,
                                .encode = encode_set_loadout,
                                .check = check_integer<0>};

constexpr Operation kReadMatch{.name = "read_match",
                               .field = Field::kMatchRecord,
                               .item_stride = Dataset::kPlayersPerMatch,
                               .encode = encode_get<MatchRecord>,
                               .check = check_get<MatchRecord>};

constexpr Operation kLoadScores{.name = "load_scores",
                                .field = Field::kScore,
                                .write_kind = WriteKind::kStore,
                                .item_stride = Dataset::kMembersPerBlock,
                                .encode = encode_load_scores,
                                .check = check_any_count};
constexpr Operation kUpdateScore{.name = "update_score",
                                 .field = Field::kScore,
                                 .write_kind = WriteKind::kStore,
                                 .encode = encode_update_score,
                                 .check = check_integer<0>};
constexpr Operation kReadScore{.name = "read_score",
                               .field = Field::kScore,
                               .encode = encode_read_score,
                               .check = check_score};
constexpr Operation kReadRank{
    .name = "read_rank", .field = Field::kScore, .encode = encode_read_rank, .check = check_rank};
constexpr Operation kReadPage{
    .name = "read_page", .field = Field::kScore, .encode = encode_read_page, .check = check_page};

constexpr std::array kGameLoad{&kCreateSession, &kLoadInventory, &kRecordMatch, &kLoadScores};
// The weights are percentages of all reads, and of all writes. kRecordMatch includes settlements.
constexpr auto kGameMix = std::to_array<WeightedOperation>({
    {&kReadSession, 52},
    {&kReadQuantity, 16},
    {&kReadLoadout, 8},
    {&kReadInventory, 6},
    {&kReadMatch, 2},
    {&kReadScore, 2},
    {&kReadRank, 9},
    {&kReadPage, 5},
    {&kCreateSession, 30},
    {&kRefreshSession, 30},
    {&kAddGold, 12},
    {&kSetLoadout, 8},
    {&kRecordMatch, 10},
    {&kUpdateScore, 10},
});
constexpr std::array kGameAudit{&kReadSession,    &kReadInventory, &kReadLoadout,
                                &kReadMatchCount, &kReadMatch,     &kReadScore};

constexpr std::array kStringsLoad{&kSetString};
constexpr auto kStringsMix = std::to_array<WeightedOperation>({{&kGetString, 1}, {&kSetString, 1}});
constexpr std::array kStringsAudit{&kGetString};

constexpr std::array kLeaderboardLoad{&kLoadScores};
constexpr auto kLeaderboardMix =
    std::to_array<WeightedOperation>({{&kReadRank, 1}, {&kUpdateScore, 1}});
constexpr std::array kLeaderboardAudit{&kReadScore};

}  // namespace

const Operation kRecordMatch{.name = "record_match",
                             .field = Field::kMatchRecord,
                             .write_kind = WriteKind::kStore,
                             .item_stride = Dataset::kPlayersPerMatch,
                             .encode = encode_set<MatchRecord>,
                             .check = check_ok};
const Operation kSettleWithScript{.name = "settle_with_script",
                                  .field = Field::kMatchCount,
                                  .write_kind = WriteKind::kStore,
                                  .encode = encode_settle_with_script,
                                  .check = check_integer<1>};
const Operation kSettleWithTransaction{.name = "settle_with_transaction",
                                       .field = Field::kMatchCount,
                                       .write_kind = WriteKind::kStore,
                                       .command_count = 4,
                                       .encode = encode_settle_with_transaction,
                                       .check = check_settlement_transaction};

Workload get_workload(const DatasetOptions& options) {
  switch (options.workload) {
    case WorkloadKind::kGame:
      return {kGameLoad, kGameMix, kGameAudit};
    case WorkloadKind::kStrings:
      return {kStringsLoad, kStringsMix, kStringsAudit};
    case WorkloadKind::kLeaderboard:
      return {kLeaderboardLoad, kLeaderboardMix, kLeaderboardAudit};
    case WorkloadKind::kPlayers:
      return get_player_workload();
    case WorkloadKind::kSettlement:
      return get_settlement_workload(options.settlement_method);
  }
  std::unreachable();
}

}  // namespace keelkv::bench
