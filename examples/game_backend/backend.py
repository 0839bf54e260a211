"""Implements a game backend on KeelKV: sessions, match settlement, trades, a leaderboard and
seasons.

A transaction covers one hash slot, so all keys of a player share the hash tag {PLAYER}. Work that
spans players follows one pattern:

1. Commit the decision as one record, which also joins a set of pending work.
2. Apply it to each player with a script that leaves a receipt, so repeating it changes nothing.
3. Remove it from the pending set.

Every step is idempotent, so the client may resend it, and `resume_pending_work` finishes whatever a
crashed backend left. No step is lost once it is acknowledged.
"""

import json
import secrets
import zlib
from dataclasses import asdict, dataclass
from typing import Any

SESSION_TTL_S = 30 * 60
# Receipts must outlive the last retry of the work that they belong to.
RECEIPT_TTL_S = 30 * 24 * 3600
# Records and their pending sets are spread over this many hash slots.
BUCKET_COUNT = 64
LEADERBOARD_KEY = "leaderboard"
# The hash tag puts these keys in the slot of the leaderboard.
ENDED_SEASONS_KEY = f"{{{LEADERBOARD_KEY}}}ended_seasons"
# This numbers the reads of ratings. It is not in a player's slot, which a restore can set back.
READ_COUNT_KEY = f"{{{LEADERBOARD_KEY}}}read_count"
# This hash has the number of each read that is not published yet. A whole restore sets it back.
OPEN_READS_KEY = f"{{{LEADERBOARD_KEY}}}open_reads"
OPEN_READ_TTL_S = 3600
LEADERBOARD_KEYS = [
    LEADERBOARD_KEY,
    ENDED_SEASONS_KEY,
    *(f"{{{LEADERBOARD_KEY}}}{name}" for name in ("ending_season", "frozen", "halved", "reads")),
    READ_COUNT_KEY,
    OPEN_READS_KEY,
]
# One script halves this many ratings.
PAGE_ROW_COUNT = 500
# A score is rating * TIME_RANGE + (TIME_RANGE - 1 - time): of two equal ratings, the earlier ranks
# higher. A double holds it exactly for ratings below 2^21.
TIME_RANGE = 2**32
MAX_RATING = 2**21 - 1
# Lua adds doubles, which is exact up to twice this.
MAX_QUANTITY = 2**52

# KEYS: record, pending set. ARGV: work ID, record. The first record of an ID wins.
BEGIN_WORK_SCRIPT = """
if redis.call('SET', KEYS[1], ARGV[2], 'NX') then redis.call('SADD', KEYS[2], ARGV[1]) end
return redis.call('GET', KEYS[1])
"""

# KEYS: inventory, receipt, and a hash with the time of the last rating change.
# ARGV: receipt TTL, "refuse" or "clamp", the time or "", then pairs of field and change.
# If a quantity would leave its range, "refuse" changes nothing, and "clamp" stops at the limit. A
# repeat gets the same answer. A script that fails keeps its earlier writes, so this one computes
# every quantity before its first write.
CHANGE_INVENTORY_SCRIPT = f"""
local receipt = redis.call('GET', KEYS[2])
if receipt then return receipt end
receipt = 'applied'
local quantities = {{}}
for index = 4, #ARGV, 2 do
  local field = ARGV[index]
  local sum = (redis.call('HGET', KEYS[1], field) or 0) + ARGV[index + 1]
  local limit = field == 'rating' and {MAX_RATING} or {MAX_QUANTITY}
  quantities[field] = math.max(0, math.min(sum, limit))
  if quantities[field] ~= sum and ARGV[2] == 'refuse' then receipt = 'refused' end
end
redis.call('SET', KEYS[2], receipt, 'EX', ARGV[1])
if receipt == 'applied' then
  local rating = quantities.rating
  if rating and rating ~= tonumber(redis.call('HGET', KEYS[1], 'rating')) then
    redis.call('HSET', KEYS[3], 'time', ARGV[3])
  end
  for field, quantity in pairs(quantities) do
    redis.call('HSET', KEYS[1], field, string.format('%d', quantity))
  end
end
return receipt
"""

# KEYS: inventory, last rating change. Returns the rating, and its time or "".
READ_RATING_SCRIPT = """
return {redis.call('HGET', KEYS[1], 'rating') or 0, redis.call('HGET', KEYS[2], 'time') or ''}
"""

# KEYS: inventory, the player's count of seasons carried over. ARGV: season index, reduction.
CARRY_RATING_SCRIPT = """
if (redis.call('GET', KEYS[2]) or '0') ~= ARGV[1] then return end
local rating = redis.call('HGET', KEYS[1], 'rating')
if rating then redis.call('HSET', KEYS[1], 'rating', math.max(0, rating - ARGV[2])) end
redis.call('INCR', KEYS[2])
"""

# The following scripts take LEADERBOARD_KEYS first.
LEADERBOARD_PROLOGUE = f"""
local live, ended_seasons, ending_season, frozen, halved, reads, read_count, open_reads =
  unpack(KEYS)
local function get_rating(score) return math.floor((score or 0) / {TIME_RANGE}) end
local function make_score(rating, score)
  return string.format('%d', rating * {TIME_RANGE} + score % {TIME_RANGE})
end
"""

# ARGV: a random read ID.
BEGIN_READ_SCRIPT = f"""{LEADERBOARD_PROLOGUE}
local number = redis.call('INCR', read_count)
redis.call('HSETEX', open_reads, 'EX', {OPEN_READ_TTL_S}, 'FIELDS', 1, ARGV[1], number)
"""

# ARGV: player, score, count of the seasons that the rating has been carried over, read ID.
# Returns 0 if another season has ended since, or a whole restore has undone the read's beginning.
# A delayed backend's earlier read changes nothing.
# While a season ends, the next leaderboard gets the change too.
PUBLISH_RATING_SCRIPT = f"""{LEADERBOARD_PROLOGUE}
local player, score = ARGV[1], ARGV[2]
local number = redis.call('HGET', open_reads, ARGV[4])
redis.call('HDEL', open_reads, ARGV[4])
if not number or redis.call('LLEN', ended_seasons) ~= tonumber(ARGV[3]) then return 0 end
if tonumber(redis.call('HGET', reads, player) or 0) > tonumber(number) then return 1 end
redis.call('HSET', reads, player, number)
local old_score = redis.call('ZSCORE', live, player)
if old_score and get_rating(old_score) == get_rating(score) then return 1 end
redis.call('ZADD', live, score, player)
if redis.call('EXISTS', ending_season) == 1 then
  local reduction = math.ceil(get_rating(redis.call('ZSCORE', frozen, player)) / 2)
  redis.call('ZADD', halved, make_score(math.max(0, get_rating(score) - reduction), score), player)
end
return 1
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


def get_bucket_tag(work_id: str) -> str:
    return f"{{work{zlib.crc32(work_id.encode()) % BUCKET_COUNT}}}"


def get_season_key(season: int, name: str) -> str:
    """The hash tag puts the key in the slot of the leaderboard."""
    return f"{{{LEADERBOARD_KEY}}}season:{season}:{name}"


class GameBackend:
    """`cluster` is a redis.RedisCluster with decode_responses=True."""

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
        return self._run_inventory_script(player, receipt_id, "refuse", changes) == "applied"

    def reward_player(
        self, player: str, receipt_id: str, changes: dict[str, int], time_unix_s: int | None = None
    ) -> None:
        """Applies `changes` once per `receipt_id`. A loss stops at zero, so this cannot fail."""
        self._run_inventory_script(player, receipt_id, "clamp", changes, time_unix_s)

    def _run_inventory_script(
        self,
        player: str,
        receipt_id: str,
        mode: str,
        changes: dict[str, int],
        time_unix_s: int | None = None,
    ) -> str:
        check_changes(changes)
        keys = [
            get_player_key("inventory", player),
            f"{get_player_key('receipt', player)}:{receipt_id}",
            get_player_key("rating_change", player),
        ]
        arguments = [RECEIPT_TTL_S, mode, "" if time_unix_s is None else time_unix_s]
        arguments += [part for pair in changes.items() for part in pair]
        return str(self._cluster.eval(CHANGE_INVENTORY_SCRIPT, 3, *keys, *arguments))

    # Work that spans players. It is checked before it is committed, because it must then finish.

    def settle_match(self, match_id: str, match: Match) -> None:
        check_integer("end_unix_s", match.end_unix_s, 0, TIME_RANGE - 1)
        for player, reward in match.rewards.items():
            check_player(player)
            check_changes(reward)
        work_id = f"match:{match_id}"
        self._run_work(work_id, self._begin_work(work_id, match))

    def execute_trade(self, trade_id: str, trade: Trade) -> bool:
        """Returns False, with both inventories as before, if either side cannot pay."""
        check_player(trade.seller)
        check_player(trade.buyer)
        check_text("item", trade.item)
        if trade.item == "rating":
            raise ValueError(f"item is {trade.item!r}, not the name of an item")
        check_integer("price", trade.price, 0, MAX_QUANTITY)
        work_id = f"trade:{trade_id}"
        return self._run_work(work_id, self._begin_work(work_id, trade))

    def resume_pending_work(self) -> None:
        """Run this periodically. It is safe beside other backends that do the same work.

        Work that fails stays pending. Its errors are raised after all other work has run.
        """
        errors = []
        for bucket in range(BUCKET_COUNT):
            tag = f"{{work{bucket}}}"
            for work_id in self._cluster.smembers(f"pending:{tag}"):
                try:
                    self._run_work(work_id, self._cluster.get(f"{tag}{work_id}"))
                except Exception as error:
                    error.add_note(f"work ID: {work_id}")
                    errors.append(error)
        if errors:
            raise ExceptionGroup("some pending work failed", errors)

    def _begin_work(self, work_id: str, work: Match | Trade) -> str:
        tag = get_bucket_tag(work_id)
        keys = [f"{tag}{work_id}", f"pending:{tag}"]
        return str(
            self._cluster.eval(BEGIN_WORK_SCRIPT, 2, *keys, work_id, json.dumps(asdict(work)))
        )

    def _run_work(self, work_id: str, record: str) -> bool:
        is_applied = True
        if work_id.startswith("match:"):
            self._apply_match(work_id, Match(**json.loads(record)))
        else:
            is_applied = self._apply_trade(work_id, Trade(**json.loads(record)))
        self._cluster.srem(f"pending:{get_bucket_tag(work_id)}", work_id)
        return is_applied

    def _apply_match(self, work_id: str, match: Match) -> None:
        for player, reward in match.rewards.items():
            self._apply_ended_seasons(player)
            self.reward_player(player, work_id, reward, match.end_unix_s)
            self._publish_rating(player, match.end_unix_s)

    def _apply_trade(self, work_id: str, trade: Trade) -> bool:
        # Take from both sides before giving to either, so that nothing is ever duplicated.
        if not self.change_inventory(trade.seller, f"{work_id}:offer", {trade.item: -1}):
            return False
        if not self.change_inventory(trade.buyer, f"{work_id}:pay", {"gold": -trade.price}):
            self.reward_player(trade.seller, f"{work_id}:return", {trade.item: 1})
            return False
        self.reward_player(trade.buyer, f"{work_id}:receive", {trade.item: 1})
        self.reward_player(trade.seller, f"{work_id}:collect", {"gold": trade.price})
        return True

    # The leaderboard.

    def _publish_rating(self, player: str, default_time_unix_s: int) -> None:
        """Copies the rating to the leaderboard, again if a season has ended meanwhile."""
        keys = [get_player_key(kind, player) for kind in ("inventory", "rating_change")]
        while True:
            season_count = self._apply_ended_seasons(player)
            # A whole restore that keeps `read_id` also keeps the rating that was read before it.
            earlier_rating, _ = self._cluster.eval(READ_RATING_SCRIPT, 2, *keys)
            # Every change of the rating is followed by a read with a higher number.
            read_id = secrets.token_urlsafe()
            self._run_leaderboard_script(BEGIN_READ_SCRIPT, read_id)
            rating, stored_time = self._cluster.eval(READ_RATING_SCRIPT, 2, *keys)
            if rating != earlier_rating:
                continue
            time_unix_s = int(stored_time or default_time_unix_s)
            score = int(rating) * TIME_RANGE + TIME_RANGE - 1 - time_unix_s
            if self._run_leaderboard_script(
                PUBLISH_RATING_SCRIPT, player, score, season_count, read_id
            ):
                return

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
        self._publish_rating(player, time_unix_s)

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
                or self._cluster.exists(f"{get_player_key('receipt', player)}:season:{season}")
            ):
                return index + 1
            score = final_score
        return 0

    def _apply_ended_seasons(self, player: str) -> int:
        """Reduces the inventory's rating once for each ended season. Returns their count."""
        keys = [get_player_key(kind, player) for kind in ("inventory", "seasons")]
        first_index = int(self._cluster.get(keys[1]) or 0)
        seasons = self._cluster.lrange(ENDED_SEASONS_KEY, first_index, -1)
        for index, season in enumerate(seasons, first_index):
            score = self._cluster.zscore(get_season_key(season, "final"), player)
            final_rating = int(score or 0) // TIME_RANGE
            self._cluster.eval(
                CARRY_RATING_SCRIPT, 2, *keys, index, final_rating - final_rating // 2
            )
        return first_index + len(seasons)
