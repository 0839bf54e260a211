"""The example runs, and its recipes hold when the backend crashes at any step."""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest
import redis

from harness import REPOSITORY_ROOT

EXAMPLE_DIRECTORY = REPOSITORY_ROOT / "examples" / "game_backend"
EXPECTED_OUTPUT = """\
logged in: ada
cyd buys the sword: False
ada buys the sword: True
1. bob {'gold': 75, 'rating': 30, 'sword': 0}
1. ada {'gold': 25, 'rating': 30, 'sword': 1}
3. cyd {'gold': 40, 'rating': 20}
"""


class BackendCrash(Exception):
    pass


class CrashingCluster:
    """Executes `command_count` commands, and loses the reply to the last."""

    def __init__(self, cluster, command_count):
        self._cluster = cluster
        self._remaining_count = command_count

    def __getattr__(self, name):
        def execute(*arguments, **options):
            reply = getattr(self._cluster, name)(*arguments, **options)
            self._remaining_count -= 1
            if self._remaining_count == 0:
                raise BackendCrash
            return reply

        return execute


@pytest.fixture
def example(monkeypatch):
    monkeypatch.syspath_prepend(EXAMPLE_DIRECTORY)
    return __import__("backend")


def connect_client(cluster):
    address = cluster.get_endpoints("standalone", "a")[0]
    return redis.Redis.from_url(f"redis://{address}", decode_responses=True)


@pytest.fixture
def backend(shared_cluster, example):
    return example.GameBackend(connect_client(shared_cluster))


def test_demo_is_idempotent(start_cluster):
    address = start_cluster(shard_count=3).get_endpoints("standalone", "a")[0]
    command = [sys.executable, EXAMPLE_DIRECTORY / "demo.py", address]
    for _ in range(2):
        assert subprocess.check_output(command, text=True, timeout=60) == EXPECTED_OUTPUT


def test_work_is_complete_after_one_request_and_applies_once(shared_cluster, backend, example):
    client = connect_client(shared_cluster)
    match = example.Match(0, {"seller": {"sword": 1}, "buyer": {"gold": 100, "rating": 5}})
    trade = example.Trade("seller", "buyer", "sword", 60)

    def check_state():
        assert backend.get_inventory("seller") == {"sword": 0, "gold": 60}
        assert backend.get_inventory("buyer") == {"sword": 1, "gold": 40, "rating": 5}
        assert client.zscore(example.LEADERBOARD_KEY, "buyer") // example.TIME_RANGE == 5

    for method_name, work in [("settle_match", match), ("execute_trade", trade)]:
        with pytest.raises(BackendCrash):
            getattr(example.GameBackend(CrashingCluster(client, 1)), method_name)("once", work)
    check_state()
    backend.settle_match("once", match)
    assert backend.execute_trade("once", trade)
    check_state()


def test_reader_finds_a_traded_item_in_exactly_one_inventory(shared_cluster, backend, example):
    players = [f"trader{index}" for index in range(4)]
    keys = [example.get_player_key("inventory", player) for player in players]
    backend.settle_match("traders", example.Match(0, {name: {"gold": 1000} for name in players}))
    backend.change_inventory(players[0], "start", {"ring": 1})

    def run_trades():
        for index in range(100):
            trade = example.Trade(players[index % 4], players[(index + 1) % 4], "ring", index % 7)
            assert backend.execute_trade(f"ring{index}", trade)

    client = connect_client(shared_cluster)
    with ThreadPoolExecutor() as executor:
        trades = executor.submit(run_trades)
        while not trades.done():
            transaction = client.pipeline()
            for key in keys:
                transaction.hmget(key, "ring", "gold")
            columns = zip(*transaction.execute())
            assert [sum(int(value or 0) for value in column) for column in columns] == [1, 4000]
        trades.result()


@pytest.mark.parametrize("price, is_applied", [(10, True), (11, False)])
def test_trade_with_oneself_creates_nothing(backend, example, price, is_applied):
    name = f"solo{price}"
    backend.change_inventory(name, "start", {"sword": 1, "gold": 10})
    assert backend.execute_trade(name, example.Trade(name, name, "sword", price)) == is_applied
    assert backend.get_inventory(name) == {"sword": 1, "gold": 10}


@pytest.mark.parametrize("rating", [12.5, "12", True, 2**63])
def test_invalid_reward_changes_nothing(backend, example, rating):
    first, second = f"first{rating}", f"second{rating}"
    match = example.Match(0, {first: {"gold": 1}, second: {"gold": 50, "rating": rating}})
    with pytest.raises(ValueError, match="rating"):
        backend.settle_match(f"invalid{rating}", match)
    assert backend.get_inventory(first) == backend.get_inventory(second) == {}


def test_negative_price_creates_no_gold(backend, example):
    backend.change_inventory("forger", "start", {"sword": 1})
    with pytest.raises(ValueError, match="price"):
        backend.execute_trade("negative", example.Trade("forger", "partner", "sword", -10))
    assert backend.get_inventory("partner") == {}


def test_rating_loss_below_zero_still_pays_the_reward(backend, example):
    backend.settle_match("loss", example.Match(0, {"novice": {"gold": 5, "rating": -20}}))
    assert backend.get_inventory("novice") == {"gold": 5, "rating": 0}


def test_script_that_meets_a_malformed_quantity_writes_nothing(backend, shared_cluster):
    with shared_cluster.create_client() as client:
        client.execute("HSET", "inventory:{malformed}", "rating", "high")
        with pytest.raises(redis.ResponseError):
            backend.change_inventory("malformed", "receipt", {"gold": 50, "rating": 1})
        assert client.execute("HGETALL", "inventory:{malformed}") == ["rating", "high"]


@pytest.mark.parametrize("name", ["", "}x", 7])
def test_name_without_a_hash_tag_changes_nothing(backend, example, name):
    seller = f"seller of {name}"
    backend.change_inventory(seller, "start", {"sword": 1})
    with pytest.raises(ValueError, match="player"):
        backend.execute_trade(seller, example.Trade(seller, name, "sword", 10))
    with pytest.raises(ValueError, match="player"):
        backend.settle_match(seller, example.Match(0, {seller: {"gold": 1}, name: {"gold": 1}}))
    assert backend.get_inventory(seller) == {"sword": 1}


@pytest.fixture
def client(start_cluster):
    """Returns a client of a new cluster."""
    return connect_client(start_cluster(shard_count=3))


def test_match_that_fails_pays_nobody(backend, shared_cluster, example):
    connect_client(shared_cluster).hset("inventory:{broken}", "gold", "much")
    match = example.Match(0, {name: {"gold": 1} for name in ("before", "broken", "after")})
    with pytest.raises(redis.ResponseError):
        backend.settle_match("broken", match)
    assert backend.get_inventory("before") == backend.get_inventory("after") == {}


def test_season_ends_once_after_crash_at_each_step(client, example):
    backend = example.GameBackend(client)
    player_count = 30_000
    scores = {f"idle{index}": index % 100 * example.TIME_RANGE + 7 for index in range(player_count)}
    client.zadd(example.LEADERBOARD_KEY, scores)
    backend.settle_match("first", example.Match(0, {"ada": {"rating": 1000}}))
    # The last two steps are the empty page and the switch.
    last_step = 4 + player_count // example.PAGE_ROW_COUNT
    for step in (1, 2, last_step - 1, last_step):
        with pytest.raises(BackendCrash):
            example.GameBackend(CrashingCluster(client, step)).end_season(1)
        backend.settle_match(str(step), example.Match(step, {"ada": {"rating": 10}}))
    backend.end_season(1)
    assert backend.get_standings(0, 1) == [example.Standing("ada", 540, 1)]
    for _ in range(2):
        backend.carry_rating_over("ada", 1, 100)

    assert backend.get_standings(0, 1) == [example.Standing("ada", 540, 1)]
    assert client.zcard(example.LEADERBOARD_KEY) == player_count + 1
    assert client.zscore(example.LEADERBOARD_KEY, "idle84") == 42 * example.TIME_RANGE + 7
    assert client.zscore(example.get_season_key(1, "final"), "ada") // example.TIME_RANGE == 1000


def test_seasons_without_a_login_keep_ratings_and_ties(client, example):
    backend = example.GameBackend(client)

    def settle(time_unix_s, **changes):
        rewards = {player: {"rating": change} for player, change in changes.items()}
        backend.settle_match(str(time_unix_s), example.Match(1_800_000_000 + time_unix_s, rewards))

    settle(0, ada=1000, cyd=1020)
    backend.end_season(1)
    settle(1, ada=10)
    backend.end_season(2)
    settle(2, bob=255)
    expected = [example.Standing(player, 255, 1) for player in ("cyd", "ada", "bob")]
    assert backend.get_standings(0, 10) == expected
    assert backend.get_standings(0, 0) == []
    with pytest.raises(ValueError, match="row_count -1"):
        backend.get_standings(0, -1)
    for player in ("ada", "bob", "cyd"):
        backend.carry_rating_over(player, 2, 1_900_000_000)
        assert backend.get_inventory(player) == {"rating": 255}
    assert backend.get_standings(0, 10) == expected


def test_repeated_old_match_publishes_the_time_of_the_current_rating(client, example):
    backend = example.GameBackend(client)
    old_match = example.Match(10, {"ada": {"rating": 100}})
    backend.settle_match("old", old_match)
    backend.settle_match("earlier", example.Match(20, {"bob": {"rating": 200}}))
    backend.settle_match("later", example.Match(30, {"ada": {"rating": 100}}))
    backend.settle_match("old", old_match)
    assert backend.get_standings(0, 2) == [
        example.Standing(name, 200, 1) for name in ("bob", "ada")
    ]
