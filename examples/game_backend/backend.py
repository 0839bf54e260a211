"""Implements a game backend on KeelKV: sessions, match settlement, trades, a leaderboard and
seasons.

On an endpoint, a script is atomic whatever slots its keys have. So a settlement and a trade are one
script each, and a crashed backend leaves nothing to finish. Each leaves a receipt, so the client
may resend it. All keys of a player share the hash tag {PLAYER}, by which a repair selects them.
"""

import json
import secrets
from dataclasses import dataclass
from typing import Any

SESSION_TTL_S = 30 * 60
# Receipts must outlive the last retry of the request that they belong to.
RECEIPT_TTL_S = 30 * 24 * 3600
LEADERBOARD_KEY = "leaderboard"
# Every settlement uses these keys. The hash tag puts them on one shard, so it locks none of them.
ENDED_SEASONS_KEY = f"{{{LEADERBOARD_KEY}}}ended_seasons"
LEADERBOARD_KEYS = [
    LEADERBOARD_KEY,
    ENDED_SEASONS_KEY,
    *(f"{{{LEADERBOARD_KEY}}}{name}" for name in ("ending_season", "frozen", "halved")),
]
# One script halves this many ratings.
PAGE_ROW_COUNT = 500
# A score is rating * TIME_RANGE + (TIME_RANGE - 1 - time): of two equal ratings, the earlier ranks
# higher. A double holds it exactly for ratings below 2^21.
TIME_RANGE = 2**32
MAX_RATING = 2**21 - 1
# Lua adds doubles, which is exact up to twice this.
MAX_QUANTITY = 2**52

# A script that fails keeps its earlier writes, so these stage every quantity before the first one.
# `stage_change` stops at the limits of a quantity, and returns whether the whole change fits.
INVENTORY_PROLOGUE = f"""
local staged = {{}}
local function get_quantity(inventory, field)
  return staged[inventory] and staged[inventory][field] or redis.call('HGET', inventory, field)
end
local function stage_change(inventory, field, change)
  local sum = (get_quantity(inventory, field) or 0) + change
  local limit = field == 'rating' and {MAX_RATING} or {MAX_QUANTITY}
  staged[inventory] = staged[inventory] or {{}}
  staged[inventory][field] = math.max(0, math.min(sum, limit))
  return staged[inventory][field] == sum
end
local function write_changes()
  for inventory, quantities in pairs(staged) do
    for field, quantity in pairs(quantities) do
      redis.call('HSET', inventory, field, string.format('%d', quantity))
    end
  end
end
local function write_receipt(receipt, is_applied)
  local result = is_applied and 'applied' or 'refused'
  redis.call('SET', receipt, result, 'NX', 'EX', {RECEIPT_TTL_S})
  return result
end
"""

# KEYS: receipt, inventory. ARGV: the changes by field, as JSON. A repeat gets the same answer.
CHANGE_INVENTORY_SCRIPT = f"""{INVENTORY_PROLOGUE}
local result = redis.call('GET', KEYS[1])
if result then return result end
for field, change in pairs(cjson.decode(ARGV[1])) do
  if not stage_change(KEYS[2], field, change) then return write_receipt(KEYS[1], false) end
end
write_changes()
return write_receipt(KEYS[1], true)
"""

# KEYS: receipt, the seller's inventory, the buyer's. ARGV: item, price.
TRADE_SCRIPT = f"""{INVENTORY_PROLOGUE}
local receipt, seller, buyer = unpack(KEYS)
local item, price = ARGV[1], tonumber(ARGV[2])
local result = redis.call('GET', receipt)
if result then return result end
local is_paid = stage_change(seller, item, -1) and stage_change(buyer, 'gold', -price) and
  stage_change(buyer, item, 1) and stage_change(seller, 'gold', price)
if is_paid then write_changes() end
return write_receipt(receipt, is_paid)
"""

# The following scripts take LEADERBOARD_KEYS first.
LEADERBOARD_PROLOGUE = f"""
local live, ended_seasons, ending_season, frozen, halved = unpack(KEYS, 1, {len(LEADERBOARD_KEYS)})
local function get_rating(score) return math.floor((score or 0) / {TIME_RANGE}) end
local function make_score(rating, score)
  return string.format('%d', rating * {TIME_RANGE} + score % {TIME_RANGE})
end
"""

# Further KEYS, for each player: inventory, count of the seasons carried over, receipt.
# ARGV: the inverted time, and a JSON list of each player's name and changes.
# The final standings of a season have the leaderboard's hash tag, and so need no declaration.
# While a season ends, the next leaderboard gets the ratings too.
SETTLE_SCRIPT = f"""{INVENTORY_PROLOGUE}{LEADERBOARD_PROLOGUE}
local function get_reduction(standings, player)
  return math.ceil(get_rating(redis.call('ZSCORE', standings, player)) / 2)
end
local function get_player_keys(index)
  local last = {len(LEADERBOARD_KEYS)} + 3 * index
  return unpack(KEYS, last - 2, last)
end
local seasons, rewards = redis.call('LRANGE', ended_seasons, 0, -1), cjson.decode(ARGV[2])
local ratings = {{}}

for index, reward in ipairs(rewards) do
  local player, changes = unpack(reward)
  local inventory, season_count, receipt = get_player_keys(index)
  for season = (redis.call('GET', season_count) or 0) + 1, #seasons do
    local final = '{{' .. live .. '}}season:' .. seasons[season] .. ':final'
    local reduction = get_reduction(final, player)
    if reduction > 0 then stage_change(inventory, 'rating', -reduction) end
  end
  if redis.call('EXISTS', receipt) == 0 then
    for field, change in pairs(changes) do stage_change(inventory, field, change) end
  end
  ratings[index] = (get_quantity(inventory, 'rating') or 0) + 0
end

write_changes()
for index, reward in ipairs(rewards) do
  local player, rating = reward[1], ratings[index]
  local _, season_count, receipt = get_player_keys(index)
  write_receipt(receipt, true)
  if #seasons > 0 then redis.call('SET', season_count, #seasons) end
  local old_score = redis.call('ZSCORE', live, player)
  if not old_score or get_rating(old_score) ~= rating then
    redis.call('ZADD', live, make_score(rating, ARGV[1]), player)
    if redis.call('EXISTS', ending_season) == 1 then
      local next_rating = math.max(0, rating - get_reduction(frozen, player))
      redis.call('ZADD', halved, make_score(next_rating, ARGV[1]), player)
    end
  end
end
"""

# ARGV: season. Returns the season that is ending, or nil if the given one has ended.
FREEZE_LEADERBOARD_SCRIPT = f"""{LEADERBOARD_PROLOGUE}
if redis.call('LPOS', ended_seasons, ARGV[1]) then return false end
if redis.call('SET', ending_season, ARGV[1], 'NX') then redis.call('COPY', live, frozen) end
return redis.call('GET', ending_season)
"""

# ARGV: first rank, last rank. Returns whether it found any. Halving the whole score would also
# change its time, and so the order of ties. NX keeps the ratings that matches have published.
HALVE_RATINGS_SCRIPT = f"""{LEADERBOARD_PROLOGUE}
local rows = redis.call('ZRANGE', frozen, ARGV[1], ARGV[2], 'WITHSCORES')
for index = 1, #rows, 2 do
  local score = rows[index + 1]
  local rating = math.floor(get_rating(score) / 2)
  redis.call('ZADD', halved, 'NX', make_score(rating, score), rows[index])
end
return #rows > 0
"""

# A further key gets the final standings. ARGV: season. A repeat changes nothing.
SWITCH_LEADERBOARD_SCRIPT = f"""{LEADERBOARD_PROLOGUE}
if redis.call('GET', ending_season) ~= ARGV[1] then return end
if redis.call('EXISTS', frozen) == 1 then redis.call('RENAME', frozen, KEYS[#KEYS]) end
if redis.call('EXISTS', halved) == 1 then redis.call('RENAME', halved, live) end
redis.call('RPUSH', ended_seasons, ARGV[1])
redis.call('DEL', ending_season)
"""


@dataclass
class Match:
    end_unix_s: int
    # By player: what the match adds to the inventory. The field "rating" is ranked.
    rewards: dict[str, dict[str, int]]


@dataclass
class Trade:
    seller: str
    buyer: str
    item: str
    price: int


@dataclass
class Standing:
    player: str
    rating: int
    # Equal ratings share a rank, as in 1, 2, 2, 4.
    rank: int


def check_integer(name: str, value: object, minimum: int, maximum: int) -> None:
    if type(value) is not int or not minimum <= value <= maximum:
        raise ValueError(f"{name} is {value!r}, not an integer from {minimum} to {maximum}")


def check_text(name: str, value: object) -> None:
    """A lone surrogate has no UTF-8 encoding, so the client could not send it."""
    if not isinstance(value, str) or value.encode(errors="replace").decode() != value:
        raise ValueError(f"{name} is {value!r}, not a valid string")


def check_changes(changes: dict[str, int]) -> None:
    for field, change in changes.items():
        check_text("field", field)
        check_integer(field, change, -MAX_QUANTITY, MAX_QUANTITY)


def check_player(player: str) -> None:
    check_text("player", player)
    if player[:1] in ("", "}"):
        raise ValueError(f"player is {player!r}, which gives an empty hash tag")


def get_player_key(kind: str, player: str) -> str:
    check_player(player)
    return f"{kind}:{{{player}}}"


def get_receipt_key(player: str, receipt_id: str) -> str:
    return f"{get_player_key('receipt', player)}:{receipt_id}"


def get_season_key(season: int, name: str) -> str:
    """The hash tag puts the key in the slot of the leaderboard."""
    return f"{{{LEADERBOARD_KEY}}}season:{season}:{name}"


class GameBackend:
    """`cluster` is a redis.Redis for a standalone endpoint, with decode_responses=True."""

    def __init__(self, cluster: Any) -> None:
        self._cluster = cluster

    # Sessions.

    def create_session(self, player: str) -> str:
        session_id = secrets.token_urlsafe()
        self._cluster.set(f"session:{session_id}", player, ex=SESSION_TTL_S)
        return session_id

    def refresh_session(self, session_id: str) -> str | None:
        """Returns the session's player, or None if it has expired."""
        player: str | None = self._cluster.getex(f"session:{session_id}", ex=SESSION_TTL_S)
        return player

    # Inventories.

    def get_inventory(self, player: str) -> dict[str, int]:
        fields = self._cluster.hgetall(get_player_key("inventory", player))
        return {name: int(quantity) for name, quantity in fields.items()}

    def change_inventory(self, player: str, receipt_id: str, changes: dict[str, int]) -> bool:
        """Applies `changes` once per `receipt_id`. Returns False if the player has too little."""
        check_changes(changes)
        keys = [get_receipt_key(player, receipt_id), get_player_key("inventory", player)]
        result: str = self._cluster.eval(CHANGE_INVENTORY_SCRIPT, 2, *keys, json.dumps(changes))
        return result == "applied"

    # Requests that span players. Resend one with the same ID if its reply is lost.

    def settle_match(self, match_id: str, match: Match) -> None:
        """Pays all rewards and ranks the players at once. A loss stops at zero."""
        self._pay_rewards(f"match:{match_id}", match)

    def execute_trade(self, trade_id: str, trade: Trade) -> bool:
        """Returns False, with both inventories as before, if either side cannot pay."""
        check_text("item", trade.item)
        if trade.item == "rating":
            raise ValueError(f"item is {trade.item!r}, not the name of an item")
        check_integer("price", trade.price, 0, MAX_QUANTITY)
        keys = [get_receipt_key(trade.buyer, f"trade:{trade_id}:pay")]
        keys += [get_player_key("inventory", player) for player in (trade.seller, trade.buyer)]
        result: str = self._cluster.eval(TRADE_SCRIPT, 3, *keys, trade.item, trade.price)
        return result == "applied"

    def _pay_rewards(self, receipt_id: str, match: Match) -> None:
        check_integer("end_unix_s", match.end_unix_s, 0, TIME_RANGE - 1)
        keys = list(LEADERBOARD_KEYS)
        for player, reward in match.rewards.items():
            check_changes(reward)
            keys += [get_player_key(kind, player) for kind in ("inventory", "seasons")]
            keys.append(get_receipt_key(player, receipt_id))
        arguments = [TIME_RANGE - 1 - match.end_unix_s, json.dumps(list(match.rewards.items()))]
        self._cluster.eval(SETTLE_SCRIPT, len(keys), *keys, *arguments)

    # The leaderboard.

    def _run_leaderboard_script(self, script: str, *arguments: object) -> Any:
        return self._cluster.eval(script, len(LEADERBOARD_KEYS), *LEADERBOARD_KEYS, *arguments)

    def get_standings(self, offset: int, row_count: int) -> list[Standing]:
        """Returns a page. Its cost is logarithmic in the leaderboard's size, at any offset."""
        if offset < 0 or row_count < 0:
            raise ValueError(f"offset {offset} and row_count {row_count} must not be negative")
        if row_count == 0:
            return []  # To ZREVRANGE, the stop index -1 is the last row.
        rows = self._cluster.zrevrange(LEADERBOARD_KEY, offset, offset + row_count - 1, True)
        ratings = {player: int(score) // TIME_RANGE for player, score in rows}
        return [
            Standing(player, rating, self._get_rank(rating)) for player, rating in ratings.items()
        ]

    def _get_rank(self, rating: int) -> int:
        return 1 + int(self._cluster.zcount(LEADERBOARD_KEY, (rating + 1) * TIME_RANGE, "+inf"))

    # Seasons.

    def end_season(self, season: int) -> None:
        """Keeps the final standings and halves every rating, while matches continue to settle.

        Changes of a rating during this call count fully. Repeat the call if it fails.
        """
        ending_season = self._run_leaderboard_script(FREEZE_LEADERBOARD_SCRIPT, season)
        if ending_season is None:
            return
        if ending_season != str(season):
            raise ValueError(f"season {ending_season} must finish its end before season {season}")
        rank = 0
        while self._run_leaderboard_script(HALVE_RATINGS_SCRIPT, rank, rank + PAGE_ROW_COUNT - 1):
            rank += PAGE_ROW_COUNT
        keys = [*LEADERBOARD_KEYS, get_season_key(season, "final")]
        self._cluster.eval(SWITCH_LEADERBOARD_SCRIPT, len(keys), *keys, season)

    def carry_rating_over(self, player: str, ended_season: int, time_unix_s: int) -> None:
        """Call this at the first login after `end_season`, to halve the inventory's rating too."""
        if self._cluster.lpos(ENDED_SEASONS_KEY, ended_season) is None:
            raise ValueError(f"season {ended_season} has not ended")
        self._pay_rewards(f"season:{ended_season}", Match(time_unix_s, {player: {}}))

    def migrate_seasons(self, ended_seasons: list[int]) -> None:
        """Records `ended_seasons`, which the example of 0.3.0 has ended. Repeat it if it fails.

        Finish all pending work and stop all backends first.
        """
        if not ended_seasons or self._cluster.exists(ENDED_SEASONS_KEY):
            return
        for season in ended_seasons:
            if not self._cluster.exists(get_season_key(season, "ended")):
                raise ValueError(f"season {season} has not ended")
        for player, score in self._cluster.zscan_iter(LEADERBOARD_KEY, count=PAGE_ROW_COUNT):
            season_count = self._count_carried_seasons(player, score, ended_seasons)
            self._cluster.set(get_player_key("seasons", player), season_count)
        self._cluster.rpush(ENDED_SEASONS_KEY, *ended_seasons)

    def _count_carried_seasons(self, player: str, score: float, ended_seasons: list[int]) -> int:
        """Counts the carry-overs of 0.3.0. Their receipts expire, so it also compares scores."""
        rating = self.get_inventory(player).get("rating", 0)
        for index, season in reversed(list(enumerate(ended_seasons))):
            final_score = self._cluster.zscore(get_season_key(season, "final"), player)
            if (
                rating == score // TIME_RANGE
                or final_score != 2 * score
                or self._cluster.exists(get_receipt_key(player, f"season:{season}"))
            ):
                return index + 1
            score = final_score
        return 0
