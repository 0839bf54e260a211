"""Commands without keys give whole answers on endpoints while slots move and nodes fail."""

import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from harness import Connection, ReplyError, wait_until
from harness.info import read_info
from harness.keyspace import add_keys, scan_keys
from harness.resp import is_listening, split_address, wait_for_input

# Requests wait out the stalls of a busy machine.
SETTINGS = {"server.write_timeout": "20s"}
LIBRARY = "#!lua name=shop\nredis.register_function('price', function() return {} end)"


def run_during_reshardings(cluster, shard_counts, check):
    """Calls `check(connections, round_index)` until the last resharding has ended."""

    def reshard():
        for shard_count in shard_counts:
            cluster.run_cluster("reshard", "--shards", shard_count)

    with ExitStack() as cleanup, ThreadPoolExecutor() as pool:
        connections = [cleanup.enter_context(Connection(a)) for a in cluster.get_endpoints()]
        resharding = pool.submit(reshard)
        round_index = 0
        while not resharding.done() or round_index == 0:
            check(connections, round_index)
            round_index += 1
        resharding.result()
        check(connections, round_index)


def test_reads_and_code_are_whole_during_reshardings(start_cluster):
    cluster = start_cluster(shard_count=2, settings=SETTINGS)
    with cluster.connect_to_endpoint() as connection:
        keys = add_keys(connection, 1000)
        loaded_sha = connection.execute("SCRIPT", "LOAD", "return 7")

    def check(connections, round_index):
        first, second = connections[round_index % 3], connections[(round_index + 1) % 3]
        assert first.execute("DBSIZE") == len(keys)
        assert sorted(first.execute("KEYS", "*")) == keys
        assert scan_keys(connections, "COUNT", 100) == keys
        first.execute("FUNCTION", "LOAD", "REPLACE", LIBRARY.format(round_index))
        calls = [("FCALL", "price", 1, key) for key in keys[::20]]
        assert set(second.execute_pipeline(calls)) == {round_index}
        calls = [("EVALSHA", loaded_sha, 1, key) for key in keys[::20]]
        assert set(second.execute_pipeline(calls)) == {7}

    run_during_reshardings(cluster, [4, 3], check)


def test_flush_deletes_all_earlier_keys_and_no_later_one_during_reshardings(start_cluster):
    def check(connections, round_index):
        first, second = connections[round_index % 3], connections[(round_index + 1) % 3]
        first.execute("FLUSHALL")
        keys = add_keys(second, 200, prefix=f"{round_index}:")
        assert sorted(first.execute("KEYS", "*")) == keys

    run_during_reshardings(start_cluster(shard_count=2, settings=SETTINGS), [3, 2], check)


def test_commands_cover_the_cluster_while_nodes_fail(start_cluster):
    cluster = start_cluster(shard_count=3)
    with cluster.connect_to_endpoint() as connection:
        keys = add_keys(connection, 300)
        cursor, scanned_keys = connection.execute("SCAN", 0, "COUNT", 150)
        cluster.wait_until_replicated()
        cluster.kill_nodes("data-b1")

        def read_page():
            (reply,) = connection.execute_pipeline([("SCAN", cursor, "COUNT", 1000)])
            assert not isinstance(reply, ReplyError) or reply.code == "UNAVAILABLE"
            return None if isinstance(reply, ReplyError) else reply

        last_cursor, last_keys = wait_until(read_page, "the scan continues")
        assert (last_cursor, sorted(scanned_keys + last_keys)) == ("0", keys)

        def has_only_own_node():
            info = read_info(connection)
            return info["reporting_data_nodes"] == "1" and info["db0"].startswith("keys=300,")

        # No shard has a primary then.
        cluster.pause_nodes("data-c1", "log-b1", "log-c1")
        wait_until(has_only_own_node, "INFO has the figures of the remaining copies")
        assert connection.execute_pipeline([("DBSIZE",)])[0].code == "UNAVAILABLE"


def test_no_link_to_a_removed_node_remains(start_cluster):
    up_arguments = ["--data-nodes", 2, "--routers", "standalone"]
    cluster = start_cluster(shard_count=2, settings=SETTINGS, up_arguments=up_arguments)
    old_address = cluster.get_node("data-a1")["peer_address"]
    with ExitStack() as cleanup:
        client = cleanup.enter_context(cluster.connect_to_router("a"))
        keys = add_keys(client, 50)
        cluster.run_cluster("remove-node", "--name", "data-a1")
        cluster.kill_nodes("data-a1")
        wait_until(lambda: not is_listening(old_address), "the peer port is closed")
        listener = cleanup.enter_context(socket.create_server(split_address(old_address)))

        def is_address_unused():
            assert sorted(client.execute("KEYS", "*")) == keys
            has_connection = wait_for_input([listener], timeout_s=2)
            while wait_for_input([listener], timeout_s=0):
                listener.accept()[0].close()
            return not has_connection

        wait_until(is_address_unused, "no node connects to the removed one")
        assert read_info(client)["data_nodes"] == "5"
