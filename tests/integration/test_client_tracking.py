"""CLIENT TRACKING sends Valkey's invalidations, only for committed writes, and misses none."""

import json
import random
import subprocess
import threading
import time
from contextlib import ExitStack

import pytest

from harness import ENDPOINT_KINDS, SITES, Connection, ReplyError, compute_slot, wait_until
from harness.client_sites import find_gateway
from harness.limits import MIB, check_peak_memory, record_write_failures
from harness.paths import KEELKV_INSTRUMENTED, REPOSITORY_ROOT
from harness.peers import CLIENT_PYTHON, HAS_CURRENT_PEERS
from harness.tracking import ALL_KEYS, TrackingClient

CACHING_CLIENTS = {"node-redis": ["node", REPOSITORY_ROOT / "tests/clients/caching_client.mjs"]}


def find_gateway_address(cluster):
    primary_site = cluster.get_site(cluster.wait_for_primary()["node"])
    return find_gateway(cluster, "b" if primary_site == "a" else "a")


@pytest.fixture(params=["valkey", "primary", "gateway", "standalone"])
def address(request):
    if request.param == "valkey":
        return request.getfixturevalue("valkey").address
    cluster = request.getfixturevalue("cluster")
    cluster.wait_until_healthy()
    if request.param in ENDPOINT_KINDS:
        return cluster.get_endpoints(request.param)[0]
    if request.param == "gateway":
        return find_gateway_address(cluster)
    return cluster.wait_for_primary()["address"]


def test_modes_select_the_invalidated_keys(address):
    script = "return redis.call('GET', KEYS[1])"
    yes, no = ("CLIENT", "CACHING", "YES"), ("CLIENT", "CACHING", "NO")
    block = [("MULTI",), ("PTTL", "b"), ("GET", "b"), ("EXEC",)]
    scenarios = [
        ([], [("GET", "a"), *block, ("EVAL", script, 1, "c"), ("GET", "z")], "abc"),
        (["OPTIN"], [("GET", "a"), yes, *block, ("GET", "c"), yes, ("GET", "z")], "b"),
        (["OPTOUT"], [("GET", "a"), no, *block, ("GET", "c"), ("GET", "z")], "ac"),
        (["BCAST"], [], "abcd"),
        (["BCAST", "PREFIX", "c", "PREFIX", "z"], [("GET", "a")], "c"),
    ]
    with ExitStack() as cleanup:
        writer = cleanup.enter_context(Connection(address))
        for options, reads, expected_keys in scenarios:
            client = cleanup.enter_context(TrackingClient(address, *options))
            assert not any(
                isinstance(reply, ReplyError) for reply in client.execute_pipeline(reads)
            )
            writer.execute_pipeline([("INCR", key) for key in "abcdz"])
            assert client.take_invalidations_until("z") == set(expected_keys), options

        client = cleanup.enter_context(TrackingClient(address))
        client.execute("GET", "a")
        writer.execute("INCR", "a")
        client.take_invalidations_until("a")
        # A key is reported once for each read, also when it expires.
        client.execute_pipeline([("SET", "z", 1, "PX", 300), ("GET", "z")])
        writer.execute("INCR", "a")
        assert client.take_invalidations_until("z") == set()
        writer.execute("FLUSHALL")
        client.take_invalidations_until(ALL_KEYS)


def test_redirection_and_invalid_options(address):
    with Connection(address) as receiver, TrackingClient(address, "OPTIN") as client:
        for options, message in [
            (["REDIRECT", 10**9], "does not exist"),
            (["PREFIX", "a"], "requires BCAST"),
            (["BCAST"], "can't switch BCAST"),
            (["OPTOUT"], "can't switch OPTIN"),
            (["OPTIN", "OPTOUT"], "both"),
            (["LOOP"], "syntax"),
        ]:
            with pytest.raises(ReplyError, match=message):
                client.execute("CLIENT", "TRACKING", "ON", *options)
        client.execute_pipeline([("RESET",), ("HELLO", 3)])
        assert client.execute("CLIENT", "GETREDIR") == -1
        with pytest.raises(ReplyError, match="overlaps"):
            client.execute("CLIENT", "TRACKING", "ON", "BCAST", "PREFIX", "a", "PREFIX", "ab")

        receiver_id = receiver.execute("CLIENT", "ID")
        receiver.execute("SUBSCRIBE", "__redis__:invalidate")
        client.execute("CLIENT", "TRACKING", "ON", "REDIRECT", receiver_id)
        info = client.execute("CLIENT", "TRACKINGINFO")
        assert (list(info["flags"]), info["redirect"], info["prefixes"]) == (
            ["on"],
            receiver_id,
            [],
        )
        assert f"redir={receiver_id}" in client.execute("CLIENT", "INFO")
        client.execute_pipeline([("GET", "a"), ("SET", "a", 1)])
        assert receiver.read_reply() == ["message", "__redis__:invalidate", ["a"]]

        def is_broken():
            with Connection(address) as writer:
                client.execute("GET", "a")
                writer.execute("INCR", "a")
                return "flags=tR" in writer.execute("CLIENT", "LIST")

        receiver.close()
        wait_until(is_broken, "the redirection is broken")


@pytest.mark.parametrize("options", [["BCAST"], []])
def test_noloop_hides_only_the_own_writes_on_each_site_address(shared_cluster, options):
    tag = "{" + shared_cluster.find_key_in_shard(0) + "}"
    own_keys, other_keys = (
        [f"{tag}{owner}{index}" for index in range(100)] for owner in ("own", "other")
    )
    for site in SITES:
        shared_cluster.wait_until_replicated()
        address = find_gateway(shared_cluster, site)
        with Connection(address) as writer, TrackingClient(address, "NOLOOP", *options) as client:
            client.execute("MGET", tag, *own_keys, *other_keys)
            for own_key, other_key in zip(own_keys, other_keys):
                client.send_command("INCR", own_key)
                writer.send_command("INCR", other_key)
            for connection in [client, writer] * len(own_keys):
                connection.read_reply()
            writer.execute("INCR", tag)
            assert client.take_invalidations_until(tag) == set(other_keys), site


def test_reads_are_tracked_if_their_transaction_enables_that(address):
    with Connection(address) as writer, TrackingClient(address, "OPTIN") as client:
        for preparation, enabling_command in [
            (("PING",), ("CLIENT", "CACHING", "YES")),
            (("CLIENT", "TRACKING", "OFF"), ("CLIENT", "TRACKING", "ON")),
        ]:
            block = [("MULTI",), enabling_command, ("GET", "a"), ("EXEC",)]
            client.cache["a"] = client.execute_pipeline([preparation, *block])[-1][1]
            writer.execute("INCR", "a")
            wait_until(lambda: client.execute("PING") and not client.cache, "a is invalid", 5)


def test_caching_applies_to_the_next_command_that_is_no_client_command(address):
    with Connection(address) as writer, TrackingClient(address, "OPTIN") as client:
        client.execute_pipeline([("CLIENT", "CACHING", "YES"), ("CLIENT", "ID"), ("GET", "a")])
        writer.execute("INCR", "a")
        assert client.take_invalidations_until("a") == set()


@pytest.mark.parametrize("iteration_count", [0, 3_000_000], ids=["fast", "slow"])
def test_undeclared_keys_of_scripts_are_tracked(address, iteration_count):
    script = "for i = 1, tonumber(ARGV[1]) do end return redis.call('GET', KEYS[1] .. 'other')"
    with Connection(address) as writer, TrackingClient(address) as client:
        assert client.execute("EVAL", script, 1, "{a}", iteration_count) is None
        writer.execute("INCR", "{a}other")
        assert client.take_invalidations_until("{a}other") == set()


def test_keys_that_a_pattern_selects_are_invalidated(shared_cluster):
    tag = "{" + shared_cluster.find_key_in_shard(0) + "}"
    sort = ("SORT_RO", f"{tag}list", "BY", "nosort", "GET", f"{tag}name:*")
    for address in [
        shared_cluster.wait_for_primary()["address"],
        find_gateway_address(shared_cluster),
    ]:
        for command in [sort, ("EVAL_RO", "return redis.call(unpack(ARGV))", 1, tag, *sort)]:
            with TrackingClient(address) as client:
                client.execute(*command)
                client.take_invalidations_until(ALL_KEYS)


def test_wrapped_and_keyless_writes_invalidate_before_their_replies(shared_cluster):
    key = "{" + shared_cluster.find_key_in_shard(0) + "}wrapped"
    for site in SITES:
        with TrackingClient(find_gateway(shared_cluster, site)) as client:
            for index, write in enumerate([("IDEMPOTENT", key + site, "INCR", key), ("FLUSHALL",)]):
                shared_cluster.wait_until_replicated()
                client.cache[key] = client.execute("IDEMPOTENT", f"{key}{site}{index}", "GET", key)
                client.execute(*write)
                assert not client.cache, write
            for arguments in [(), ("EX", "x"), ("UNKNOWN",)]:
                with pytest.raises(ReplyError):
                    client.execute("IDEMPOTENT", key, *arguments)


def test_tracked_keys_and_broadcasts_stay_within_max_memory(start_cluster):
    cluster = start_cluster(shard_count=8, settings={"data_nodes.max_memory": "192MiB"})
    tags = ["{" + cluster.find_key_in_shard(shard_id) + "}" for shard_id in range(8)]
    with ExitStack() as cleanup:
        failures = cleanup.enter_context(
            record_write_failures(cluster.connect_to_primary(1), tags[1])
        )
        for tag in tags:
            address = find_gateway(cluster, "b", compute_slot(tag))
            reader = cleanup.enter_context(TrackingClient(address))
            for batch in range(30):
                reader.execute("EXISTS", *(f"{tag}{batch}:{index:01000}" for index in range(900)))
        writer = cleanup.enter_context(cluster.connect_to_primary())
        clients = [
            cleanup.enter_context(TrackingClient(writer.address, "BCAST")) for _ in range(400)
        ]
        writer.execute("MSET", *(f"{tags[0]}player:session:{index}" for index in range(18_000)))
        for client in clients:
            client.take_invalidations_until(ALL_KEYS)
    check_peak_memory(cluster, 192 * MIB)
    assert not failures


def test_noloop_permissions_and_limits(cluster):
    cluster.wait_until_healthy()
    address = cluster.wait_for_primary()["address"]
    with Connection(address) as writer:
        writer.execute("ACL", "SETUSER", "limited", "on", "nopass", "+@all", "~public*")
        with TrackingClient(address, "BCAST", "NOLOOP") as client:
            client.execute_pipeline([("AUTH", "limited", ""), ("SET", "public:own", 1)])
            writer.execute_pipeline([("SET", "secret", 1), ("SET", "public:other", 1)])
            assert client.take_invalidations_until("public:other") == set()
        with TrackingClient(address) as client:
            for index in range(400):
                client.read_key("GET", f"{index:0100000}")
            wait_until(lambda: client.execute("PING") and len(client.cache) <= 336, "eviction")
            assert f"tracking_total_items:{len(client.cache)}\r" in writer.execute("INFO")
            client.execute("MGET", *(f"{{a}}{index}" for index in range(50_000)))
            client.take_invalidations_until(ALL_KEYS)


@pytest.mark.prefers_memory
@pytest.mark.parametrize(
    "bug", ["", pytest.param("bug_invalidate_before_commit", marks=pytest.mark.soak)]
)
def test_uncommitted_write_invalidates_nothing(start_cluster, bug):
    cluster = start_cluster(
        executable=KEELKV_INSTRUMENTED,
        environment={"KEELKV_ENABLE": bug},
        settings={"log.lease_duration": "5s", "server.write_timeout": "20s"},
    )
    address = cluster.wait_for_primary()["address"]
    with Connection(address) as writer, TrackingClient(address, "BCAST") as client:
        cluster.pause_nodes("log-b1", "log-c1")
        writer.send_command("INCR", "a")
        wait_until(lambda: "cmdstat_incr" in client.execute("INFO", "commandstats"), "INCR runs")
        client.execute("PING")
        assert ("a" in client.invalidations) == bool(bug)
        cluster.resume_nodes("log-b1", "log-c1")
        assert writer.read_reply() == 1
        client.take_invalidations_until("a")


def test_invalidation_takes_as_long_as_the_commit(start_cluster):
    cluster = start_cluster(site_delay_ms=25)
    address = cluster.wait_for_primary()["address"]
    with Connection(address) as writer, TrackingClient(address, "BCAST") as client:
        delays = []
        for _ in range(10):
            start_time = time.monotonic()
            writer.send_command("INCR", "a")
            while Connection.read_reply(client) != ["invalidate", ["a"]]:
                pass
            delays.append(time.monotonic() - start_time)
            writer.read_reply()
    # A commit takes a round trip between two sites.
    assert min(delays) >= 0.05


@pytest.mark.parametrize(
    "bug", ["", pytest.param("bug_invalidate_before_reply", marks=pytest.mark.soak)]
)
def test_caches_end_equal_to_the_server(start_cluster, bug):
    cluster = start_cluster(executable=KEELKV_INSTRUMENTED, environment={"KEELKV_ENABLE": bug})
    addresses = [cluster.wait_for_primary()["address"], find_gateway_address(cluster)]
    addresses.append(cluster.wait_until_replicated()["shards"][0]["replicas"][0]["address"])
    # The second read runs on a fork, so a write can commit before its reply exists.
    reads = [("GET", "{a}counter"), ("SORT_RO", "{a}list", "DESC", "LIMIT", 0, 1)]
    with ExitStack() as cleanup:
        writer = cleanup.enter_context(Connection(addresses[0]))
        writer.execute("RPUSH", "{a}list", *range(-300_000, 0))
        clients = [cleanup.enter_context(TrackingClient(address)) for address in addresses]
        clients[-1].execute("READONLY")

        def read_key_later(client, read):
            time.sleep(random.uniform(0, 0.004))
            client.read_key(*read)

        stale_count = 0
        for index in range(30):
            read, marker = reads[index % 2], f"{{a}}marker{index}"
            for client in clients:
                client.execute("GET", marker)
            threads = [
                threading.Thread(target=read_key_later, args=(each, read)) for each in clients
            ]
            for thread in threads:
                thread.start()
            time.sleep(0.002)
            writer.execute_pipeline([("INCR", "{a}counter"), ("RPUSH", "{a}list", index)])
            for thread in threads:
                thread.join()
            _, expected = writer.execute_pipeline([("SET", marker, 1), read])
            for client in clients:
                client.cache[marker] = None
                wait_until(
                    lambda: client.execute("PING")
                    and (marker not in client.cache or ALL_KEYS in client.invalidations),
                    "the marker is invalid",
                )
                client.invalidations.clear()
                stale_count += client.cache.get(read[1], expected) != expected
    assert (stale_count > 0) == bool(bug)


def test_slot_move_and_isolation_invalidate_everything(cluster):
    primary = cluster.wait_for_primary()
    with TrackingClient(primary["address"]) as direct, TrackingClient(
        find_gateway_address(cluster)
    ) as forwarded:
        cluster.wait_until_healthy()
        for change_cluster in [
            lambda: cluster.run_cluster("reshard", "--shards", 2),
            lambda: cluster.isolate_site(cluster.get_site(primary["node"])),
        ]:
            for client in (direct, forwarded):
                client.execute("PING")
                client.invalidations.clear()
            change_cluster()
            for client in (direct, forwarded):
                client.take_invalidations_until(ALL_KEYS)


@pytest.mark.parametrize("command", CACHING_CLIENTS.values(), ids=CACHING_CLIENTS)
def test_stock_client_caches_and_sees_changes(cluster, command):
    with cluster.connect_to_primary() as writer:
        for address in (cluster.address, find_gateway_address(cluster)):
            writer.execute_pipeline([("SET", "counter", 0), ("CONFIG", "RESETSTAT")])
            with subprocess.Popen([*command, address, "20"], stdout=subprocess.PIPE) as process:
                try:
                    for value in range(20):
                        assert json.loads(process.stdout.readline()) == value
                        writer.execute("INCR", "counter")
                finally:
                    process.kill()
            # The client reads each value 20 times before it reports that.
            statistics = writer.execute("INFO", "commandstats")
            assert int(statistics.split("cmdstat_get:calls=")[1].split(",")[0]) < 100


@pytest.mark.skipif(not HAS_CURRENT_PEERS, reason="Debian's redis-py 4.3 has no cache")
def test_redis_py_refuses_to_cache(cluster):
    """Its cache hangs after a redirection."""
    program = (
        "from redis import RedisCluster, cache; "
        f"RedisCluster.from_url('redis://{cluster.address}', protocol=3, "
        "cache_config=cache.CacheConfig()).get('key')"
    )
    result = subprocess.run([CLIENT_PYTHON, "-Bc", program], capture_output=True, timeout=60)
    assert b"client-side caching is supported by Redis 7.4 or later" in result.stderr


@pytest.mark.parametrize("address", ["primary", "gateway", "cluster"], indirect=True)
def test_own_write_of_an_unlisted_key_is_invalidated_before_its_reply(address):
    write = "redis.call('SET', '{a}key', 1)"
    other_keys = [f"{{a}}{index}" for index in range(20_000)]
    requests = [
        [("EVAL", write, 1, "{a}")],
        [("EVAL", f"for index = 1, 1e7 do end {write}", 1, "{a}")],
        [("EVAL", f"{write} return redis.error_reply('failed')", 1, "{a}")],
        [("EVAL", f"for i = 1, 2e4 do redis.call('DEL', '{{a}}' .. i) end {write}", 1, "{a}")],
        [("EVAL", f"{write} return string.rep('x', 4e6)", 1, "{a}")],
        [("EVAL", "redis.call('FLUSHALL')", 0)],
        [("MULTI",), ("EVAL", write, 1, "{a}"), ("EXEC",)],
        [("IDEMPOTENT", "{a}token", "EVAL", write, 1, "{a}")],
        [("DEL", *other_keys, "{a}key")],
    ]
    for index, commands in enumerate(requests):
        with TrackingClient(address) as client:
            for command in [("GET", "{a}key"), *commands]:
                client.send_command(*command)
            client.cache["{a}key"] = client.read_reply()
            for _ in commands:
                client.read_reply()
            assert not client.cache, index
