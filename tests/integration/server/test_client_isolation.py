"""Runs every command of the command reference beside other clients, which it must not affect.

The clients of an endpoint share a session on each primary. So a command that waits there, or ends
without a reply, would delay the other clients or give them each other's replies.
"""

import random
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from harness import Connection, ReplyError
from harness.client_sites import find_gateway
from harness.command_requests import generate_requests, read_syntax_lines
from harness.limits import list_data_node_pids
from harness.resp import encode_command

SEED = 1
REQUESTS_PER_CLIENT = 400
SETTINGS = {"server.write_timeout": "20s"}
# The purpose of these is to stop, pause or reconfigure nodes or other clients.
DISRUPTIVE_COMMANDS = (
    *("KEELKV", "MIGRATION", "SHUTDOWN", "CLUSTER FAILOVER", "CONFIG SET"),
    *("CLIENT KILL", "CLIENT PAUSE", "ACL SETUSER", "ACL DELUSER"),
)
# After these, a connection no longer gets one reply for each request as its original user.
MODAL_COMMANDS = (
    *("SUBSCRIBE", "PSUBSCRIBE", "SSUBSCRIBE", "UNSUBSCRIBE", "PUNSUBSCRIBE", "SUNSUBSCRIBE"),
    *("MONITOR", "CLIENT REPLY", "QUIT", "RESET", "MULTI", "EXEC", "DISCARD"),
)
LIBRARY = "#!lua\tname=library\nredis.register_function('run',function()return(1)end)"
VALUES = {
    "start cursor db ttl index offset": ["0"],
    "end stop": ["-1"],
    "pattern": ["*"],
    "script": ["return(1)"],
    "code": [LIBRARY],
    "function": ["run"],
    "command": ["PING"],
    "unit": ["km"],
    "type": ["u8"],
}
KEY_PLACEHOLDERS = "key key1 key2 source destination newkey"
# Each runs until its time limit or its client's end stops it.
ENDLESS_SCRIPTS = [
    f"local prefix = 'denied' local function check() {call} end while true do check() end"
    for call in (
        "redis.acl_check_cmd('GET', prefix)",
        "pcall(redis.acl_check_cmd, 'GET', prefix)",
        "redis.pcall('GET', prefix)",
        "redis.call('INCR', KEYS[1])",
        "cjson.decode(cjson.encode({prefix}))",
    )
]
# A fault of the client's own user, or a slow machine, can cause these.
PROBE_ERROR_CODES = {"NOAUTH", "UNAVAILABLE", "UNCERTAIN", "CLUSTERDOWN"}


def list_requests(keys, timeouts, excluded_commands):
    """Returns the variants of each command. `timeouts` has the value for a pop, and for WAIT."""
    requests = []
    for title, lines in read_syntax_lines().items():
        timeout = timeouts[title == "Connections"]
        values = {KEY_PLACEHOLDERS: keys, "timeout": [timeout], "numreplicas": ["3"]}
        for line in lines:
            if not line.startswith(excluded_commands):
                requests.append(generate_requests(line, [VALUES, values], max_choice_count=1))
    return requests


def make_probe(key, token):
    return ("EVAL", "return ARGV[1]", 1, key, token)


def wrap_in_block(*requests):
    return [("MULTI",), *requests, ("EXEC",)]


def test_no_command_delays_another_client_of_its_endpoint(start_cluster):
    cluster = start_cluster(worker_count=1, settings=SETTINGS | {"server.script_timeout": "600s"})
    cluster.wait_until_healthy()
    address = cluster.get_node_endpoint(cluster.wait_for_primary()["node"], "standalone")
    # A pop blocks for ever, and WAIT waits for a busy replica beyond the other client's timeout.
    variants = list_requests(["{t}missing"], ("0", "30000"), DISRUPTIVE_COMMANDS)
    requests = [request for first, *others in variants for request in [first, *others[-1:]]]
    requests.append(["XREAD", "BLOCK", "0", "STREAMS", "{t}stream", "$"])
    with cluster.connect_to_replica() as replica, Connection(address, 15) as other_client:
        replica.send_command("EVAL_RO", "while true do end", 1, "{t}missing")
        for index, request in enumerate(requests):
            pipeline = [
                *wrap_in_block(request, ("SET", "{t}written", 1)),
                ("IDEMPOTENT", f"{{t}}{index}", *request),
            ]
            other_client.execute("DEL", "{t}missing", "{t}written")
            with Connection(address) as client, Connection(address) as nesting_client:
                client.send_command(*request)
                nesting_client.socket.sendall(b"".join(encode_command(*row) for row in pipeline))
                # The requests above reach the primary during the commit of the first round.
                for round_index in range(2):
                    token = f"{index}:{round_index}"
                    replies = other_client.execute_pipeline(
                        [("SET", "{t}other", token), make_probe("{t}other", token)]
                    )
                    assert replies == ["OK", token], request


class RandomClient:
    """Follows each random request with a probe, which only its own user may execute."""

    def __init__(self, index, address, tag, requests):
        self.user_name = f"user{index}"
        self.answered_probe_count = 0
        self._address = address
        self._tag = tag
        self._requests = requests
        self._random = random.Random(SEED * 1000 + index)

    def create_user(self, operator):
        rules = ("on", ">password", "+@all", "&*", "~data:*", f"~{self.user_name}:*")
        operator.execute("ACL", "SETUSER", self.user_name, *rules)

    def run(self):
        indexes = iter(range(REQUESTS_PER_CLIENT))
        while True:
            with suppress(ConnectionError), Connection(self._address) as connection:
                if connection.execute_pipeline([("AUTH", self.user_name, "password")]) != ["OK"]:
                    continue
                if all(self._execute_request(connection, index) for index in indexes):
                    return

    def _choose_request(self):
        if self._random.random() < 0.03:
            return ("EVAL", self._random.choice(ENDLESS_SCRIPTS), 1, f"data:{self._tag}count")
        return self._random.choice(self._random.choice(self._requests))

    def _execute_request(self, connection, index):
        """Returns whether the connection still has its user."""
        token = f"{self.user_name}:{self._tag}{index}"
        request = self._choose_request()
        pipeline = self._random.choice(
            [
                [request],
                [request, self._choose_request()],
                [("IDEMPOTENT", token, *request)],
                wrap_in_block(request, self._choose_request()),
            ]
        )
        *replies, reply = connection.execute_pipeline([*pipeline, make_probe(token, token)])
        assert "internal error" not in repr(replies), pipeline
        if isinstance(reply, ReplyError) and reply.code in PROBE_ERROR_CODES:
            return False
        assert reply == token, (self._address, pipeline, replies)
        self.answered_probe_count += 1
        return True


def disturb_clients(address, clients, stop_event):
    """Deletes users and kills clients until `stop_event` is set."""
    generator = random.Random(SEED)
    with Connection(address) as operator:
        while not stop_event.wait(0.05):
            client = generator.choice(clients)
            if generator.random() < 0.5:
                operator.execute("CLIENT", "KILL", "USER", client.user_name)
                continue
            try:
                operator.execute("ACL", "DELUSER", client.user_name)
            finally:
                client.create_user(operator)


def test_random_commands_end_no_process_and_get_their_own_replies(start_cluster):
    cluster = start_cluster(
        shard_count=3,
        worker_count=1,
        settings=SETTINGS | {"server.script_timeout": "20ms"},
        up_arguments=["--routers", "standalone"],
        environment={"KEELKV_ROUTER_SILENCE_TIMEOUT": "1h"},
    )
    cluster.wait_until_healthy()
    pids = list_data_node_pids(cluster)
    tags = [f"{{{cluster.find_key_in_shard(shard_id)}}}" for shard_id in range(3)]
    keys = [f"data:{tags[0]}a", *(f"data:{tag}b" for tag in tags), "denied"]
    requests = list_requests(keys, ("0.01", "10"), DISRUPTIVE_COMMANDS + MODAL_COMMANDS)
    endpoint = cluster.get_endpoints("standalone", "a")[0]
    with cluster.connect_to_primary() as operator:
        slot = operator.execute("CLUSTER", "KEYSLOT", tags[0])
        primary = cluster.wait_for_primary(0)
        other_site = "b" if cluster.get_site(primary["node"]) == "a" else "a"
        addresses = [
            primary["address"],
            find_gateway(cluster, other_site, slot),
            *2 * [endpoint, cluster.get_endpoints("cluster", "a")[0]],
            *2 * [cluster.get_router("a")["address"]],
        ]
        clients = [
            RandomClient(index, address, tags[0], requests)
            for index, address in enumerate(addresses)
        ]
        for client in clients:
            client.create_user(operator)

    stop_event = threading.Event()
    with ThreadPoolExecutor(len(clients) + 1) as pool:
        disturbance = pool.submit(disturb_clients, endpoint, clients, stop_event)
        try:
            list(pool.map(RandomClient.run, clients))
        finally:
            stop_event.set()
        disturbance.result()
    assert list_data_node_pids(cluster) == pids
    assert all(client.answered_probe_count > 0 for client in clients)
