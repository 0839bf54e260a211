"""Slow commands in a request across shards keep their shard from other clients for at most 1 s.

1. Shard 1 has a set of 400,000 members.
2. A read-only block has 60 intersections of it and one GET on shard 0. In the control, the GET is
   on shard 1.
3. Meanwhile, another client writes an unrelated key of shard 1. No write may fail.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from regression.scenario import IS_CONTROL, run_main
from regression.support.cluster_helpers import SmallCluster, call_checked
from regression.support.cross_shard import connect_to_endpoint, find_tag


def run_block(client, commands):
    for command in [["MULTI"], *commands]:
        call_checked(client, *command)
    start_time = time.monotonic()
    return client.call("EXEC"), time.monotonic() - start_time


def main():
    with SmallCluster(2) as cluster, ThreadPoolExecutor() as executor:
        reader, writer = connect_to_endpoint(cluster, 120), connect_to_endpoint(cluster)
        tag = find_tag(cluster, 1)
        other_tag = tag if IS_CONTROL else find_tag(cluster, 0)
        for first_index in range(0, 400_000, 4000):
            members = [f"member{index}" for index in range(first_index, first_index + 4000)]
            call_checked(writer, "SADD", tag + "set", *members)
        commands = [["SINTERCARD", 2, tag + "set", tag + "set"]] * 60 + [["GET", other_tag]]
        block, errors = executor.submit(run_block, reader, commands), []
        while not block.done():
            if (reply := writer.call("SET", tag + "unrelated", 1)) != "OK":
                errors.append(reply)
            time.sleep(0.1)
        reply, duration_s = block.result()
    return (
        not errors,
        f"expected no failed write, got {len(errors)}: {errors[:1]}; after {duration_s:.1f} s, the"
        f" block got {str(reply)[:100]}",
    )


run_main(main)
