"""A large command holds up no writer of other keys, even if its token is on another shard.

A union of 1.5 million members runs while another client writes an unrelated key of its shard. In
the control, the token is in the union's slot.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from regression.scenario import IS_CONTROL, run_main
from regression.support.cluster_helpers import SmallCluster, call_checked
from regression.support.cross_shard import connect_to_endpoint, find_tag

KNOWN_ISSUE = "a large command in a request across shards is not forked"
IS_SOAK = True
MEMBER_COUNT = 1_500_000
BATCH_SIZE = 5000


def measure_call(client, *command):
    start_time = time.monotonic()
    call_checked(client, *command)
    return time.monotonic() - start_time


def main():
    with SmallCluster(2) as cluster, ThreadPoolExecutor() as executor:
        client, writer = connect_to_endpoint(cluster), connect_to_endpoint(cluster)
        tag = find_tag(cluster, 1)
        token = (tag if IS_CONTROL else find_tag(cluster, 0)) + "token"
        for first_index in range(0, MEMBER_COUNT, BATCH_SIZE):
            indexes = range(first_index, first_index + BATCH_SIZE)
            call_checked(writer, "SADD", tag + "source", *(f"member{index}" for index in indexes))
        command = ["IDEMPOTENT", token, "ZUNIONSTORE", tag + "destination", 1, tag + "source"]
        union, delay_s, replies = executor.submit(measure_call, client, *command), 0, set()
        while not union.done():
            start_time = time.monotonic()
            replies.add(writer.call("SET", tag + "unrelated", 1))
            delay_s = max(delay_s, time.monotonic() - start_time)
    duration_s = union.result()
    return (
        replies == {"OK"} and delay_s < duration_s / 4,
        f"a union of {duration_s:.2f} s delayed a write for {delay_s:.2f} s; replies {replies}",
    )


run_main(main)
