"""No node decides or answers from outdated users or settings, and revocation is bounded in time."""

import json
import time
from contextlib import ExitStack

import pytest

from harness import SITES, Connection, ReplyError, run_keelkv, wait_until
from harness.resp import is_listening

pytestmark = pytest.mark.prefers_memory

# The bound that docs/operators/credentials.md states.
USER_LEASE_S = 10
ROUND_COUNT = 30
ALL_PERMISSIONS = ("allkeys", "allchannels", "+@all")


@pytest.fixture
def connect():
    """Returns a function that connects to the first port of a site's data node, and
    authenticates.
    """
    with ExitStack() as cleanup:

        def open_connection(cluster, site, *credentials):
            address = cluster.get_node(f"data-{site}1")["address"]
            wait_until(lambda: is_listening(address), f"{address} listens", interval_s=0.001)
            connection = cleanup.enter_context(Connection(address))
            if credentials:
                connection.execute("AUTH", *credentials)
            return connection

        yield open_connection


@pytest.fixture
def start_secured_cluster(start_cluster, connect, tmp_path):
    """Returns a function that starts a cluster whose password "old" has been replaced by "new"."""
    for password in ("old", "new"):
        (tmp_path / password).write_text(password)

    def start(**options):
        cluster = start_cluster(settings={"security.password_file": tmp_path / "old"}, **options)
        connect(cluster, "a", "old").execute("ACL", "SETUSER", "default", "resetpass", ">new")
        return cluster

    return start


def get_error_code(connection, *command):
    """Returns None for a success, and "closed" if the node closes the connection."""
    try:
        connection.execute(*command)
    except ReplyError as error:
        return error.code
    except ConnectionError:
        return "closed"
    return None


def read_until_closed(connection):
    replies = []
    with pytest.raises(ConnectionError):
        while True:
            replies.append(connection.read_reply())
    return replies


def test_acknowledged_change_is_seen_at_once_in_another_site(start_cluster, connect):
    cluster = start_cluster(site_delay_ms=3)
    first, second, client = (connect(cluster, site) for site in "acc")
    for index in range(ROUND_COUNT):
        first.execute("ACL", "SETUSER", "user", "on", f">password{index}")
        assert second.execute("ACL", "DELUSER", "user", "user") == 1
        assert first.execute("ACL", "GETUSER", "user") is None
        first.execute("ACL", "SETUSER", "user", "on", f">password{index}", "-@all")
        assert client.execute("AUTH", "user", f"password{index}") == "OK"
        first.execute("ACL", "SETUSER", "user", "+ping", ">other")
        assert client.execute("PING") == "PONG"
        second.execute("ACL", "SETUSER", "user", "<other")
        first.execute("CONFIG", "SET", "hz", index)
        transaction = [("MULTI",), ("CONFIG", "GET", "hz"), ("EXEC",)]
        assert second.execute_pipeline(transaction)[-1] == [["hz", str(index)]]
        client.execute("RESET")


def test_changes_pass_through_the_third_site_while_a_route_is_cut(cluster, connect):
    def find_controller(connection):
        return json.loads(connection.execute("KEELKV", "STATUS"))["cluster"]["controller"]

    cluster.wait_until_healthy()
    controller = find_controller(connect(cluster, "a"))
    controller_site = cluster.get_site(controller)
    client_site = next(site for site in SITES if site != controller_site)
    client, observer = connect(cluster, client_site), connect(cluster, controller_site)
    cluster.isolate_site(client_site, "--from", controller_site)
    wait_until(lambda: find_controller(client) is None, "the link to the controller closes")
    client.execute("CONFIG", "SET", "hz", 7)
    assert observer.execute("CONFIG", "GET", "hz") == ["hz", "7"]
    start_time = time.monotonic()
    client.execute("ACL", "SETUSER", "user", "on", ">secret")
    assert observer.execute("ACL", "DELUSER", "user") == 1
    # Every node has confirmed the changes, so neither has waited for the end of a lease.
    assert time.monotonic() - start_time < USER_LEASE_S
    assert client.execute("ACL", "GETUSER", "user") is None
    subscriber = connect(cluster, controller_site)
    subscriber.execute("SUBSCRIBE", "channel")
    client.execute("PUBLISH", "channel", 1)
    assert subscriber.read_reply() == ["message", "channel", "1"]
    assert find_controller(observer) == controller


def test_isolated_node_answers_nothing_from_outdated_state(cluster, connect):
    administrator, isolated = connect(cluster, "a"), connect(cluster, "c")
    administrator.execute("ACL", "SETUSER", "user", "on", ">secret")
    wait_until(lambda: isolated.execute("ACL", "GETUSER", "user"), "the user reaches site c")
    cluster.isolate_site("c")
    administrator.execute("ACL", "DELUSER", "user")
    administrator.execute("ACL", "SETUSER", "other")
    administrator.execute("CONFIG", "SET", "hz", 7)
    commands = [
        ("AUTH", "user", "secret"),
        ("HELLO", 2, "AUTH", "user", "secret"),
        ("ACL", "GETUSER", "user"),
        ("ACL", "LIST"),
        ("ACL", "USERS"),
        ("ACL", "DRYRUN", "user", "PING"),
        ("ACL", "DELUSER", "other"),
        ("CONFIG", "GET", "hz"),
        ("KEELKV", "SNAPSHOT", 0),
    ]
    assert [get_error_code(isolated, *command) for command in commands] == ["CLUSTERDOWN"] * 9
    assert json.loads(isolated.execute("KEELKV", "STATUS"))["problems"]


@pytest.mark.parametrize("is_isolated", [False, True])
def test_restarted_node_refuses_a_replaced_password(start_secured_cluster, connect, is_isolated):
    cluster = start_secured_cluster()
    cluster.kill_nodes("data-c1")
    if is_isolated:
        cluster.isolate_site("c")
    # The node starts with no log node to read from.
    log_nodes = [f"log-{site}1" for site in SITES]
    cluster.pause_nodes(*log_nodes)
    cluster.start_nodes("data-c1")
    clients = [connect(cluster, "c") for _ in range(2)]
    for client, prefix in zip(clients, [(), ("KEELKV",)]):
        client.send_command(*prefix, "AUTH", "default", "old")
        client.send_command("KEELKV", "RESHARD", 4)
    clients[1].read_reply()
    cluster.resume_nodes(*log_nodes)
    assert isinstance(clients[0].read_reply(), ReplyError)
    cluster.heal_network()
    assert [client.read_reply().code for client in clients] == ["NOAUTH"] * 2
    status = json.loads(connect(cluster, "a", "new").execute("KEELKV", "STATUS"))
    assert status["cluster"]["target_shard_count"] == 1


def test_connections_do_not_outlive_what_an_isolated_node_missed(cluster, connect):
    administrator = connect(cluster, "a")
    administrator.execute("ACL", "SETUSER", "user", "on", ">first", *ALL_PERMISSIONS)
    former_user = connect(cluster, "c", "user", "first")
    cluster.isolate_site("c")
    administrator.execute("ACL", "DELUSER", "user")
    administrator.execute("ACL", "SETUSER", "user", "on", ">second", *ALL_PERMISSIONS)
    administrator.execute("ACL", "SETUSER", "default", ">secret")
    anonymous = connect(cluster, "c")
    anonymous.execute("PING")
    cluster.heal_network()
    probe = connect(cluster, "c")
    wait_until(lambda: get_error_code(probe, "AUTH", "secret") is None, "site c has the password")
    assert get_error_code(anonymous, "PING") == "NOAUTH"
    assert get_error_code(former_user, "PING") == "closed"


@pytest.mark.parametrize("fault", ["isolated", "paused", "paused_with_stopped_clock"])
def test_revocation_reaches_a_node_that_is_cut_off(start_cluster, connect, fault):
    cluster = start_cluster(has_clock_shim=True)
    administrator = connect(cluster, "a")
    administrator.execute("SET", "key", "value")
    administrator.execute("ACL", "SETUSER", "user", "on", ">secret", *ALL_PERMISSIONS)
    cluster.wait_until_replicated()
    reader, queued, blocked, subscriber = (
        connect(cluster, "c", "user", "secret") for _ in range(4)
    )
    for connection in (reader, queued, blocked):
        connection.execute("READONLY")
    assert reader.execute("GET", "key") == "value"
    queued.execute_pipeline([("MULTI",), ("GET", "key")])
    blocked.send_command("XREAD", "BLOCK", 0, "STREAMS", "stream", "$")
    subscriber.execute("SUBSCRIBE", "channel")

    cluster.isolate_site("c")
    if fault != "isolated":
        cluster.pause_nodes("data-c1")
    if fault == "paused_with_stopped_clock":
        cluster.get_clocks("data-c1").elapsed.stop()
    assert administrator.execute("ACL", "DELUSER", "user") == 1
    if fault != "isolated":
        cluster.get_clocks("data-c1").elapsed.resume()
        cluster.resume_nodes("data-c1")
    if fault == "paused_with_stopped_clock":
        # The node learns from log-c1 how long it was suspended, long before its own clock would.
        wait_until(lambda: get_error_code(reader, "GET", "key"), "the lease ends", USER_LEASE_S / 2)

    assert get_error_code(reader, "GET", "key") in ("MOVED", "CLUSTERDOWN")
    assert get_error_code(reader, "PUBLISH", "channel", "message") == "CLUSTERDOWN"
    assert get_error_code(queued, "EXEC") == "EXECABORT"
    assert blocked.read_reply().code in ("MOVED", "CLUSTERDOWN")
    assert read_until_closed(subscriber) == []
    problems = json.loads(connect(cluster, "c").execute("KEELKV", "STATUS"))["problems"]
    assert any("cannot confirm" in problem["message"] for problem in problems)
    cluster.heal_network()
    assert read_until_closed(reader) == []


def test_shard_serves_and_fails_over_while_the_system_log_has_no_quorum(start_cluster):
    cluster = start_cluster(shard_count=2, up_arguments=("--log-nodes", 2))
    with cluster.connect_to_primary() as administrator:
        administrator.execute("ACL", "SETUSER", "user", "on", ">secret", *ALL_PERMISSIONS)
    status = cluster.get_status()
    system_members = {member["node"] for member in status["cluster"]["log_members"]}
    shard_id, lost_nodes = next(
        (shard["id"], nodes)
        for shard in status["shards"]
        if len(nodes := system_members - {member["node"] for member in shard["log_members"]}) >= 2
    )
    key = cluster.find_key_in_shard(shard_id)
    cluster.kill_nodes(*lost_nodes)
    with cluster.connect_to_primary(shard_id) as client:
        end_time = time.monotonic() + USER_LEASE_S + 1
        while time.monotonic() < end_time:
            count = client.execute("INCR", key)
            time.sleep(0.5)
    node = cluster.wait_for_primary(shard_id)["node"]
    cluster.kill_nodes(node)
    with Connection(cluster.wait_for_primary(shard_id, other_than=node)["address"]) as client:
        client.execute("AUTH", "user", "secret")
        assert client.execute("INCR", key) == count + 1


def test_only_the_peer_port_recovers_the_system_log(start_secured_cluster, connect, tmp_path):
    cluster = start_secured_cluster()
    wait_until(lambda: not get_error_code(connect(cluster, "c"), "AUTH", "new"), "log-c1 has it")
    cluster.kill_nodes("data-a1", "data-b1", "data-c1")
    cluster.wipe_nodes("log-a1", "log-b1")
    cluster.start_nodes(*SITES)

    def run_on_peer_ports(*arguments):
        path = cluster.directory / "keelkv.toml"
        return run_keelkv("cluster", *arguments, "--config", path, check=False)

    def is_diagnosed():
        output = run_on_peer_ports("status", "--json").stdout
        return output and json.loads(output)["cluster"]["needs_forced_recovery"]

    wait_until(is_diagnosed, "status advises a forced recovery")
    for password in ("old", "new"):
        arguments = ("force-recover", "--accept-data-loss", "--password-file", tmp_path / password)
        refusal = cluster.run_cluster(*arguments, address=cluster.address, check=False)
        assert "CLUSTERDOWN" in refusal.stderr
    assert get_error_code(connect(cluster, "a"), "AUTH", "new") == "CLUSTERDOWN"
    result = run_on_peer_ports("force-recover", "--accept-data-loss")
    assert result.returncode == 0, result.stderr
    assert connect(cluster, "a", "new").execute("ACL", "USERS") == ["default"]
