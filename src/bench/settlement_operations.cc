// Each write keeps its group's totals of gold and of each item, and each player's rating equals
// their score. So any atomic view of a group shows whether it has half of a transaction.
#include "bench/settlement_operations.h"

#include <array>
#include <limits>

#include "bench/command_encoding.h"
#include "bench/random_generator.h"
#include "bench/reply_reader.h"

namespace keelkv::bench {
namespace {

constexpr std::uint32_t kGroupSize = kSettlementPlayerCount;
// Gold and items move at random and in small amounts, so no player runs out of them.
constexpr std::int64_t kInitialAmount = 1'000'000;
constexpr std::int64_t kGroupTotal = kGroupSize * kInitialAmount;
constexpr std::int64_t kPointsPerMatch = kGroupSize * (kGroupSize + 1) / 2;
constexpr std::int64_t kMaxPrice = 100;
// With `gold`, `rating` and `sales`, they make a hash of about 1 KB.
constexpr std::uint32_t kItemFieldCount = 64;
constexpr std::uint32_t kTradedItemCount = 4;
constexpr std::uint32_t kPageSize = 10;
constexpr Field kSettlementField = Field::kMatchCount;
constexpr Field kTradeField = Field::kGold;

// KEYS has the leaderboard, and then the players by rank. ARGV has the name, the gold and the
// points of each player.
const Script kSettleScript(R"(
for rank = 1, #KEYS - 1 do
  if redis.call('HGET', KEYS[rank + 1], 'gold') + ARGV[3 * rank - 1] < 0 then
    return redis.error_reply('ERR a player cannot pay the stake')
  end
end
local results = {}
for rank = 1, #KEYS - 1 do
  local player, points = KEYS[rank + 1], ARGV[3 * rank]
  results[3 * rank - 2] = redis.call('HINCRBY', player, 'gold', ARGV[3 * rank - 1])
  results[3 * rank - 1] = redis.call('HINCRBY', player, 'rating', points)
  results[3 * rank] = redis.call('ZINCRBY', KEYS[1], points, ARGV[3 * rank - 2])
end
return results)");

// KEYS has the seller and the buyer. ARGV has the item and the price.
const Script kTradeScript(R"(
if tonumber(redis.call('HGET', KEYS[1], ARGV[1])) < 1 or
   redis.call('HGET', KEYS[2], 'gold') - ARGV[2] < 0 then
  return redis.error_reply('ERR a player lacks the item or the price')
end
redis.call('HINCRBY', KEYS[1], ARGV[1], -1)
redis.call('HINCRBY', KEYS[2], ARGV[1], 1)
redis.call('HINCRBY', KEYS[2], 'gold', -ARGV[2])
redis.call('HINCRBY', KEYS[1], 'gold', ARGV[2])
redis.call('HINCRBY', KEYS[1], 'sales', 1)
return 1)");

// Represents the group of one request. No name has a hash tag, so each key is in any slot.
class Group {
 public:
  Group(const Dataset& dataset, const LoadRequest& request)
      : dataset_(dataset), request_(request) {}

  Name make_leaderboard_key() const { return make_prefix("leaderboard:"); }
  // The players are in a random rotation, whose first one wins or sells.
  Name make_player_key(std::uint32_t rank) const {
    return make_prefix("player:").append_hex(get_player(rank), 8);
  }
  Name make_member(std::uint32_t rank) const { return Dataset::make_member(get_player(rank)); }
  std::int64_t get_initial_rating(std::uint32_t rank) const {
    return dataset_.get_quantity(get_player(rank), 0);
  }
  Name make_token() const {
    return make_prefix("token:")
        .append_hex(request_.value.item, 8)
        .append_hex(std::to_underlying(request_.value.field), 1)
        .append_hex(request_.version, 8)
        .append_hex(request_.random_detail, 8);
  }

 private:
  Name make_prefix(std::string_view kind) const {
    return Name().append(kind).append_hex(dataset_.get_options().seed, 6);
  }
  Item get_player(std::uint32_t rank) const {
    return (request_.value.item * kGroupSize) +
           (((request_.random_detail % kGroupSize) + rank) % kGroupSize);
  }

  const Dataset& dataset_;
  const LoadRequest& request_;
};

Name make_item_field(std::uint32_t index) { return Name().append("item").append_hex(index, 4); }
std::int64_t get_won_gold(std::int64_t rank) { return kGroupSize - 1 - (2 * rank); }
std::int64_t get_won_points(std::int64_t rank) { return kGroupSize - rank; }

// Each group adds this many members, which never play, to the leaderboard.
std::uint32_t count_idle_members(const Dataset& dataset) {
  const DatasetOptions& options = dataset.get_options();
  return std::max(kGroupSize, ((options.member_count - 1) / options.item_count) + 1) - kGroupSize;
}

std::optional<std::int64_t> count_matches(std::int64_t won_points) {
  if (won_points % kPointsPerMatch != 0) return std::nullopt;
  return won_points / kPointsPerMatch;
}

// Returns whether the replies of MULTI and of `command_count` queued commands are right, and
// whether EXEC has as many elements.
bool read_transaction_header(ReplyReader& reader, std::size_t command_count) {
  if (reader.read_status() != "OK") return false;
  for (std::size_t index = 0; index < command_count; ++index) {
    if (reader.read_status() != "QUEUED") return false;
  }
  return reader.read_array_size() == command_count;
}

// These operations load the data.

void encode_load_players(const Dataset& dataset, const LoadRequest& request, std::string& output) {
  const Group group(dataset, request);
  for (std::uint32_t rank = 0; rank < kGroupSize; ++rank) {
    begin_command(output, 2 * kItemFieldCount, "HSET", group.make_player_key(rank), "gold",
                  kInitialAmount, "rating", group.get_initial_rating(rank), "sales", "0");
    for (std::uint32_t index = 0; index < kItemFieldCount; ++index) {
      append_argument(output, make_item_field(index));
      append_argument(output, kInitialAmount);
    }
  }
}

void encode_load_members(const Dataset& dataset, const LoadRequest& request, std::string& output) {
  const Group group(dataset, request);
  const Item item = request.value.item;
  const std::uint32_t idle_count = count_idle_members(dataset);
  begin_command(output, 2 * (kGroupSize + idle_count), "ZADD", group.make_leaderboard_key());
  for (std::uint32_t rank = 0; rank < kGroupSize; ++rank) {
    append_argument(output, group.get_initial_rating(rank));
    append_argument(output, group.make_member(rank));
  }
  for (std::uint32_t index = 0; index < idle_count; ++index) {
    append_argument(output, dataset.get_quantity(item, index + 1));
    append_argument(output, Name().append("idle").append_hex((item * idle_count) + index, 8));
  }
}

// The audit checks what was loaded.
bool check_load(const Dataset&, Ledger&, const LoadRequest&, std::string_view replies) {
  return replies.starts_with(':');
}

// These operations write.

void encode_settlement_transaction(const Dataset& dataset, const LoadRequest& request,
                                   std::string& output) {
  const Group group(dataset, request);
  append_command(output, "MULTI");
  append_command(output, "IDEMPOTENT", group.make_token());
  for (std::uint32_t rank = 0; rank < kGroupSize; ++rank) {
    const Name key = group.make_player_key(rank);
    append_command(output, "HINCRBY", key, "gold", get_won_gold(rank));
    append_command(output, "HINCRBY", key, "rating", get_won_points(rank));
    append_command(output, "ZINCRBY", group.make_leaderboard_key(), get_won_points(rank),
                   group.make_member(rank));
  }
  append_command(output, "EXEC");
}

void encode_settlement_script(const Dataset& dataset, const LoadRequest& request,
                              std::string& output) {
  const Group group(dataset, request);
  begin_command(output, 4 * kGroupSize, "IDEMPOTENT", group.make_token(),
                Script::get_command(request), kSettleScript.get_argument(request), 1 + kGroupSize,
                group.make_leaderboard_key());
  for (std::uint32_t rank = 0; rank < kGroupSize; ++rank)
    append_argument(output, group.make_player_key(rank));
  for (std::uint32_t rank = 0; rank < kGroupSize; ++rank) {
    append_argument(output, group.make_member(rank));
    append_argument(output, get_won_gold(rank));
    append_argument(output, get_won_points(rank));
  }
}

// `reader` is at the gold, the rating and the score of the winner.
bool check_settlement(const Dataset& dataset, const Ledger& ledger, const LoadRequest& request,
                      ReplyReader& reader) {
  const Group group(dataset, request);
  std::int64_t gold = 0;
  std::int64_t won_points = 0;
  for (std::uint32_t rank = 0; rank < kGroupSize; ++rank) {
    gold += reader.read_integer();
    const std::int64_t rating = reader.read_integer();
    if (reader.read_score() != rating) return false;
    won_points += rating - group.get_initial_rating(rank);
  }
  return gold == kGroupTotal &&
         ledger.check_counter(request.value, request.version + 1, count_matches(won_points));
}

bool check_settlement_transaction(const Dataset& dataset, Ledger& ledger,
                                  const LoadRequest& request, std::string_view replies) {
  ReplyReader reader(replies);
  if (!read_transaction_header(reader, 1 + (3 * kGroupSize))) return false;
  const std::string_view token_status = reader.read_status();
  return (token_status == "OK" || (token_status == "DUPLICATE" && request.may_have_executed)) &&
         check_settlement(dataset, ledger, request, reader);
}

bool check_settlement_script(const Dataset& dataset, Ledger& ledger, const LoadRequest& request,
                             std::string_view replies) {
  ReplyReader reader(replies);
  return reader.read_array_size() == std::size_t{3} * kGroupSize &&
         check_settlement(dataset, ledger, request, reader);
}

void encode_trade(const Dataset& dataset, const LoadRequest& request, std::string& output) {
  const Group group(dataset, request);
  RandomGenerator random(request.random_detail);
  const Name buyer_key = group.make_player_key(1 + random.generate_below(kGroupSize - 1));
  const Name item_field = make_item_field(random.generate_below(kTradedItemCount));
  append_command(output, "IDEMPOTENT", group.make_token(), Script::get_command(request),
                 kTradeScript.get_argument(request), "2", group.make_player_key(0), buyer_key,
                 item_field, 1 + random.generate_below(kMaxPrice));
}

bool check_trade(const Dataset&, Ledger&, const LoadRequest&, std::string_view replies) {
  return ReplyReader(replies).read_integer() == 1;
}

// These operations read.

void encode_read_group(const Dataset& dataset, const LoadRequest& request, std::string& output) {
  const Group group(dataset, request);
  append_command(output, "MULTI");
  begin_command(output, kGroupSize, "ZMSCORE", group.make_leaderboard_key());
  for (std::uint32_t rank = 0; rank < kGroupSize; ++rank)
    append_argument(output, group.make_member(rank));
  for (std::uint32_t rank = 0; rank < kGroupSize; ++rank) {
    begin_command(output, kTradedItemCount, "HMGET", group.make_player_key(rank), "rating", "sales",
                  "gold");
    for (std::uint32_t index = 0; index < kTradedItemCount; ++index)
      append_argument(output, make_item_field(index));
  }
  append_command(output, "EXEC");
}

bool check_group(const Dataset& dataset, Ledger& ledger, const LoadRequest& request,
                 std::string_view replies) {
  const Group group(dataset, request);
  ReplyReader reader(replies);
  if (!read_transaction_header(reader, 1 + kGroupSize) || reader.read_array_size() != kGroupSize)
    return false;
  std::array<std::int64_t, kGroupSize> scores{};
  for (std::int64_t& score : scores) score = reader.read_score();
  std::int64_t won_points = 0;
  std::int64_t sale_count = 0;
  std::array<std::int64_t, 1 + kTradedItemCount> totals{};
  for (std::uint32_t rank = 0; rank < kGroupSize; ++rank) {
    if (reader.read_array_size() != 2 + totals.size() || reader.read_score() != scores[rank])
      return false;
    won_points += scores[rank] - group.get_initial_rating(rank);
    sale_count += reader.read_score();
    for (std::int64_t& total : totals) total += reader.read_score();
  }
  const auto check_count = [&](Field field, std::optional<std::int64_t> count) {
    return ledger.check_counter({request.value.item, field},
                                field == request.value.field ? request.version : 0, count);
  };
  return std::ranges::all_of(totals, [](std::int64_t total) { return total == kGroupTotal; }) &&
         check_count(kSettlementField, count_matches(won_points)) &&
         check_count(kTradeField, sale_count);
}

void encode_read_player(const Dataset& dataset, const LoadRequest& request, std::string& output) {
  append_command(output, "HGETALL", Group(dataset, request).make_player_key(0));
}

// Each of the group's matches has given the player at least one point.
bool check_player(const Dataset& dataset, Ledger&, const LoadRequest& request,
                  std::string_view replies) {
  constexpr std::size_t kFieldCount = 3 + kItemFieldCount;
  const std::int64_t min_rating = Group(dataset, request).get_initial_rating(0) + request.version;
  ReplyReader reader(replies);
  if (reader.read_array_size() != 2 * kFieldCount) return false;
  for (std::size_t index = 0; index < kFieldCount; ++index) {
    const std::int64_t min_value = reader.read_string() == "rating" ? min_rating : 0;
    if (reader.read_score() < min_value) return false;
  }
  return true;
}

void encode_read_rank(const Dataset& dataset, const LoadRequest& request, std::string& output) {
  const Group group(dataset, request);
  append_command(output, "ZREVRANK", group.make_leaderboard_key(), group.make_member(0));
}

bool check_rank(const Dataset& dataset, Ledger&, const LoadRequest&, std::string_view replies) {
  const std::int64_t rank = ReplyReader(replies).read_integer();
  return rank >= 0 && rank < std::int64_t{dataset.get_options().item_count} *
                                 (kGroupSize + count_idle_members(dataset));
}

void encode_read_top_page(const Dataset& dataset, const LoadRequest& request, std::string& output) {
  append_command(output, "ZREVRANGE", Group(dataset, request).make_leaderboard_key(), "0",
                 kPageSize - 1, "WITHSCORES");
}

bool check_top_page(const Dataset&, Ledger&, const LoadRequest&, std::string_view replies) {
  ReplyReader reader(replies);
  if (reader.read_array_size() != std::size_t{2} * kPageSize) return false;
  std::int64_t previous_score = std::numeric_limits<std::int64_t>::max();
  for (std::uint32_t index = 0; index < kPageSize; ++index) {
    if (reader.read_string().empty()) return false;
    const std::int64_t score = reader.read_score();
    if (score < 0 || score > std::exchange(previous_score, score)) return false;
  }
  return true;
}

constexpr Operation kLoadPlayers{.name = "load_players",
                                 .write_kind = WriteKind::kStore,
                                 .command_count = kGroupSize,
                                 .encode = encode_load_players,
                                 .check = check_load};
constexpr Operation kLoadMembers{.name = "load_members",
                                 .write_kind = WriteKind::kStore,
                                 .encode = encode_load_members,
                                 .check = check_load};
constexpr Operation kTransaction{.name = "settle_group_with_transaction",
                                 .field = kSettlementField,
                                 .write_kind = WriteKind::kIncrement,
                                 .command_count = 3 + (3 * kGroupSize),
                                 .has_token = true,
                                 .encode = encode_settlement_transaction,
                                 .check = check_settlement_transaction};
constexpr Operation kScript{.name = "settle_group_with_script",
                            .field = kSettlementField,
                            .write_kind = WriteKind::kIncrement,
                            .has_token = true,
                            .encode = encode_settlement_script,
                            .check = check_settlement_script};
constexpr Operation kTrade{.name = "trade",
                           .field = kTradeField,
                           .write_kind = WriteKind::kIncrement,
                           .has_token = true,
                           .encode = encode_trade,
                           .check = check_trade};
// The reply must have the acknowledged writes of `kField`.
template <Field kField>
constexpr Operation kReadGroup{.name = "read_group",
                               .field = kField,
                               .command_count = 3 + kGroupSize,
                               .encode = encode_read_group,
                               .check = check_group};
constexpr Operation kReadPlayer{.name = "read_player",
                                .field = kSettlementField,
                                .encode = encode_read_player,
                                .check = check_player};
constexpr Operation kReadRank{
    .name = "read_rank", .field = Field::kScore, .encode = encode_read_rank, .check = check_rank};
constexpr Operation kReadTopPage{.name = "read_top_page",
                                 .field = Field::kScore,
                                 .encode = encode_read_top_page,
                                 .check = check_top_page};

constexpr std::array kLoad{&kLoadPlayers, &kLoadMembers};
constexpr std::array kAudit{&kReadGroup<kSettlementField>, &kReadGroup<kTradeField>};
template <int kTransactionWeight, int kScriptWeight>
constexpr auto kMix = std::to_array<WeightedOperation>({
    {&kReadPlayer, 50},
    {&kReadRank, 25},
    {&kReadTopPage, 20},
    {&kReadGroup<kSettlementField>, 4},
    {&kReadGroup<kTradeField>, 1},
    {&kTransaction, kTransactionWeight},
    {&kScript, kScriptWeight},
    {&kTrade, 1},
});

}  // namespace

Workload get_settlement_workload(SettlementMethod method) {
  switch (method) {
    case SettlementMethod::kTransaction:
      return {kLoad, kMix<10, 0>, kAudit};
    case SettlementMethod::kScript:
      return {kLoad, kMix<0, 10>, kAudit};
    case SettlementMethod::kBoth:
      return {kLoad, kMix<5, 5>, kAudit};
  }
  std::unreachable();
}

}  // namespace keelkv::bench
