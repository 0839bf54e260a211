"""A worker that blocks on lists of two shards gets an element of 600 KB.

One block pushes two elements to each list. In the control, they have 200 KB.
"""

from regression.scenario import IS_CONTROL, ErrorReply, run_main, wait_until
from regression.support.cluster_helpers import SmallCluster, call_checked
from regression.support.cross_shard import connect_to_endpoint, find_tag

ROUND_COUNT = 10


def main():
    element = "x" * (200_000 if IS_CONTROL else 600_000)
    errors = []
    with SmallCluster(3) as cluster:
        producer, worker = connect_to_endpoint(cluster), connect_to_endpoint(cluster)
        tags = [find_tag(cluster, index) for index in range(2)]
        for index in range(ROUND_COUNT):
            keys = [f"{tag}{index}" for tag in tags]
            worker.send("BLPOP", *keys, 0)
            wait_until(
                lambda: " flags=b" in producer.call("CLIENT", "LIST"), 30, "a blocked client"
            )
            call_checked(producer, "MULTI")
            for key in reversed(keys):
                call_checked(producer, "RPUSH", key, element, element)
            call_checked(producer, "EXEC")
            if isinstance(reply := worker.receive(), ErrorReply):
                errors.append(reply)
    return not errors, f"{len(errors)} of {ROUND_COUNT} pops got an error: {errors[:1]}"


run_main(main)
