"""The example runs, and its recipes hold when the backend crashes at any step."""

import itertools
import subprocess
import sys

import pytest
import redis

from harness import REPOSITORY_ROOT
from harness.client_sites import get_site_addresses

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


@pytest.mark.parametrize("uses_site_address", [False, True])
def test_demo_is_idempotent(start_cluster, uses_site_address):
    cluster = start_cluster(shard_count=3)
    address = get_site_addresses(cluster, "a")[0] if uses_site_address else cluster.address
    command = [sys.executable, EXAMPLE_DIRECTORY / "demo.py", address]
    for _ in range(2):
        assert subprocess.check_output(command, text=True, timeout=60) == EXPECTED_OUTPUT


def test_work_completes_once_after_crash_at_each_step(shared_cluster, example):
    cluster = redis.RedisCluster("127.0.0.1", shared_cluster.base_port, decode_responses=True)
    backend = example.GameBackend(cluster)
    for step in itertools.count(1):
        seller, buyer = f"seller{step}", f"buyer{step}"
        match = example.Match(0, {seller: {"sword": 1}, buyer: {"gold": 100, "rating": 5}})
        trade = example.Trade(seller, buyer, "sword", 60)
        crash_count = 0
        for method_name, work in [("settle_match", match), ("execute_trade", trade)]:
            crashing_backend = example.GameBackend(CrashingCluster(cluster, step))
            try:
                getattr(crashing_backend, method_name)(str(step), work)
            except BackendCrash:
                crash_count += 1
            backend.resume_pending_work()
        assert backend.get_inventory(seller) == {"sword": 0, "gold": 60}
        assert backend.get_inventory(buyer) == {"sword": 1, "gold": 40, "rating": 5}
        assert cluster.zscore(example.LEADERBOARD_KEY, buyer) // example.TIME_RANGE == 5
        if crash_count == 0:
            break


@pytest.fixture
def backend(shared_cluster, example):
    return example.GameBackend(
        redis.RedisCluster("127.0.0.1", shared_cluster.base_port, decode_responses=True)
    )


@pytest.mark.parametrize("rating", [12.5, "12", True, 2**63])
def test_invalid_reward_changes_nothing(backend, example, rating):
    first, second = f"first{rating}", f"second{rating}"
    match = example.Match(0, {first: {"gold": 1}, second: {"gold": 50, "rating": rating}})
    with pytest.raises(ValueError, match="rating"):
        backend.settle_match(f"invalid{rating}", match)
    backend.resume_pending_work()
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
    backend.resume_pending_work()
    assert backend.get_inventory(seller) == {"sword": 1}


@pytest.fixture
def client(cluster):
    """Returns a client of a new cluster."""
    return redis.RedisCluster("127.0.0.1", cluster.base_port, decode_responses=True)


def test_work_that_fails_does_not_stop_other_work(client, example):
    client.hset("inventory:{malformed}", "gold", "much")
    for index in range(20):
        match = example.Match(0, {"bob" if index % 2 else "malformed": {"gold": 1}})
        with pytest.raises(BackendCrash):
            example.GameBackend(CrashingCluster(client, 1)).settle_match(str(index), match)
    backend = example.GameBackend(client)
    with pytest.raises(ExceptionGroup) as failure:  # noqa: F821
        backend.resume_pending_work()
    assert len(failure.value.exceptions) == 10
    assert backend.get_inventory("bob") == {"gold": 10}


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
    for step in itertools.count(1):
        with pytest.raises(BackendCrash):
            example.GameBackend(CrashingCluster(client, step)).settle_match(
                "later", example.Match(30, {"ada": {"rating": 100}})
            )
        if backend.get_inventory("ada")["rating"] == 200:
            break
    backend.settle_match("old", old_match)
    backend.resume_pending_work()
    assert backend.get_standings(0, 2) == [
        example.Standing(name, 200, 1) for name in ("bob", "ada")
    ]


def test_delayed_backend_that_crashes_leaves_no_outdated_rating(client, example):
    backend = example.GameBackend(client)

    class DelayedCluster(CrashingCluster):
        def eval(self, script, *arguments):
            if script != example.PUBLISH_RATING_SCRIPT:
                return client.eval(script, *arguments)
            backend.resume_pending_work()
            backend.settle_match("later", example.Match(2, {"ada": {"rating": 900}}))
            client.eval(script, *arguments)
            raise BackendCrash

    with pytest.raises(BackendCrash):
        delayed_backend = example.GameBackend(DelayedCluster(client, command_count=0))
        delayed_backend.settle_match("first", example.Match(1, {"ada": {"rating": 100}}))
    assert backend.get_standings(0, 1) == [example.Standing("ada", 1000, 1)]
