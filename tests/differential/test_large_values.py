"""Commands that are large enough to run on a fork agree with Valkey, on a replica too."""

import random
import re
from pathlib import Path
from typing import Any

from harness import Connection, LocalCluster, ReplyError, ValkeyCluster
from harness.large_values import fill_key
from harness.peers import HAS_CURRENT_PEERS

ELEMENT_COUNT = 30_000
TAG = "{large}"

# A word that starts with "@" is a key, and " ; " separates the commands of a pipeline.
REQUESTS = """
ZUNIONSTORE @result 1 @scores WEIGHTS 0.5
ZUNIONSTORE @result 1 @scores WEIGHTS 1e-322
ZUNIONSTORE @result 1 @scores WEIGHTS 0
ZUNIONSTORE @result 2 @scores @few WEIGHTS -1 inf
ZUNIONSTORE @result 3 @few @scores @few WEIGHTS 0.1 0.3 -0.7
ZUNIONSTORE @result 2 @result @few AGGREGATE MIN
ZUNIONSTORE @result 3 @set @scores @missing AGGREGATE MAX
ZINTERSTORE @result 2 @scores @set WEIGHTS 2 3
ZDIFFSTORE @result 2 @scores @few
ZDIFFSTORE @result 2 @scores @scores
ZRANGESTORE @result @scores 90 -50 BYSCORE REV LIMIT 10 25000
PEXPIREAT @result 4000000000000 ; ZREMRANGEBYRANK @result 100 8000
ZRANGESTORE @result @result 5 -5
MULTI ; ZADD @scores 7 new ; ZUNIONSTORE @result 1 @scores ; ZINCRBY @result 1 new ; EXEC
MULTI ; ZRANGESTORE @result @scores 0 -1 ; LPUSH @result a ; ZUNIONSTORE @result 1 @result ; EXEC
MULTI ; ZUNIONSTORE @next 1 @scores WEIGHTS 2 ; RENAME @next @result ; ZPOPMAX @result 9000 ; EXEC
ZUNION 2 @scores @few WEIGHTS 1e-322 1 WITHSCORES ; ZINTERCARD 2 @scores @set
SUNIONSTORE @result @set @other
SINTERSTORE @result @result @other
SDIFFSTORE @result @set @other ; SINTERCARD 2 @set @other
SORT @list DESC STORE @result
COPY @list @result REPLACE ; LREM @result 0 7 ; LTRIM @result 9000 -9000
SORT @set ALPHA LIMIT 5 20000 STORE @result
SETRANGE @string 3000000 end ; BITOP NOT @result @string ; BITCOUNT @result
"""


def fill_sources(connection: Connection) -> None:
    draw = random.Random(1).randrange

    def draw_member(_index: int) -> list[object]:
        return [f"member{draw(2 * ELEMENT_COUNT)}"]

    def draw_scored_member(index: int) -> list[object]:
        score = ["inf", "-inf"][index % 2] if index < 10 else draw(-1000, 1000) / 10
        return [score, *draw_member(index)]

    fill_key(connection, "ZADD", f"{TAG}scores", ELEMENT_COUNT, draw_scored_member)
    fill_key(connection, "ZADD", f"{TAG}few", ELEMENT_COUNT // 10, draw_scored_member)
    fill_key(connection, "SADD", f"{TAG}set", ELEMENT_COUNT, draw_member)
    fill_key(connection, "SADD", f"{TAG}other", ELEMENT_COUNT, draw_member)
    fill_key(connection, "RPUSH", f"{TAG}list", ELEMENT_COUNT, lambda _index: [draw(50)])


def execute_request(connection: Connection, request: str) -> str:
    commands = [command.replace("@", TAG).split() for command in request.split(" ; ")]
    replies = connection.execute_pipeline(commands)
    assert not any(isinstance(reply, ReplyError) for reply in replies), replies
    if HAS_CURRENT_PEERS:
        return repr(replies)
    # Redis 7.0 prints a score with 17 digits instead of the fewest.
    return re.sub(r"\d+\.\d+(e[+-]\d+)?", lambda score: repr(float(score[0])), repr(replies))


def read_result(connection: Connection) -> tuple[Any, int]:
    key = f"{TAG}result"
    value_type = connection.execute("TYPE", key)
    if value_type == "zset":
        reply = connection.execute("ZRANGE", key, 0, -1, "WITHSCORES")
        value = list(zip(reply[::2], map(float, reply[1::2])))
    elif value_type == "set":
        value = sorted(connection.execute("SMEMBERS", key))
    else:
        value = connection.execute("LRANGE" if value_type == "list" else "GETRANGE", key, 0, -1)
    return value, connection.execute("PEXPIRETIME", key)


def test_replies_and_results_agree(cluster: LocalCluster, tmp_path: Path) -> None:
    with (
        ValkeyCluster(tmp_path / "valkey") as reference,
        Connection(reference.address) as valkey,
        cluster.connect_to_primary() as primary,
        cluster.connect_to_replica() as replica,
    ):
        fill_sources(valkey)
        fill_sources(primary)
        for request in REQUESTS.strip().splitlines():
            # Plain assertions would make pytest compute the difference of two huge values.
            is_same_reply = execute_request(primary, request) == execute_request(valkey, request)
            assert is_same_reply, request
            cluster.wait_until_replicated()
            is_same_result = read_result(primary) == read_result(valkey) == read_result(replica)
            assert is_same_result, request
