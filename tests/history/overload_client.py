"""A client that overloads one worker at a time, and checks that no refused write applies."""

import itertools
from contextlib import ExitStack, suppress

from harness import ClusterClient, Connection, LocalCluster, ReplyError, encode_command
from history.recorder import REFUSAL_CODES
from history.sequential_clients import SequentialClient
from history.session_clients import REPLY_TIMEOUT_S, VIEWS, Router

SLOW_INCREMENT = "for i = 1, 100000 do end return redis.call('HINCRBY', KEYS[1], ARGV[1], 1)"


class OverloadClient(SequentialClient):
    """Sends bursts of slow scripts through a random view. Each increments a field of its own."""

    STEP_INTERVAL_S = 2
    CONNECTION_COUNT = 64
    PIPELINE_LENGTH = 120

    def __init__(self, cluster: LocalCluster, seed: int) -> None:
        super().__init__(cluster, seed)
        self.shed_request_count = 0
        self._routers = [Router(cluster, view) for view in VIEWS]
        self._new_keys = (f"overload{seed}:{index}" for index in itertools.count())
        self._acknowledged_fields: dict[str, set[int]] = {}
        self._refused_fields: dict[str, set[int]] = {}

    def run_step(self) -> None:
        key, router = next(self._new_keys), self._random.choice(self._routers)
        self._acknowledged_fields[key], self._refused_fields[key] = set(), set()
        pipelines = []
        with ExitStack() as cleanup:
            with suppress(OSError):
                router.execute_pipeline(key, [("EXISTS", key)])
                for index in range(self.CONNECTION_COUNT):
                    connection = Connection(router.get_address(key), REPLY_TIMEOUT_S)
                    fields = range(index * self.PIPELINE_LENGTH, (index + 1) * self.PIPELINE_LENGTH)
                    pipelines.append((cleanup.enter_context(connection), fields))
            for connection, fields in pipelines:
                requests = (
                    encode_command("EVAL", SLOW_INCREMENT, 1, key, field) for field in fields
                )
                with suppress(OSError):
                    connection.socket.sendall(b"".join(requests))
            for connection, fields in pipelines:
                with suppress(ConnectionError):
                    for field in fields:
                        self.record_reply(key, field, connection.read_reply())

    def check_data(self, client: ClusterClient) -> None:
        for key, acknowledged_fields in self._acknowledged_fields.items():
            pairs = client.execute("HGETALL", key)
            applied_fields = set(map(int, pairs[::2]))
            assert set(pairs[1::2]) <= {"1"}, f"a write of {key} applied twice"
            assert acknowledged_fields <= applied_fields, f"an acknowledged write of {key} is lost"
            assert not applied_fields & self._refused_fields[key], f"{key} has a refused write"

    def record_reply(self, key: str, field: int, reply: object) -> None:
        self.reply_count += 1
        if not isinstance(reply, ReplyError):
            assert reply == 1, f"field {field} of {key} is {reply}"
            self._acknowledged_fields[key].add(field)
        elif reply.code != "UNCERTAIN":
            assert reply.code in REFUSAL_CODES or "undone" in reply.message, reply.message
            self._refused_fields[key].add(field)
            self.shed_request_count += "overloaded" in reply.message
