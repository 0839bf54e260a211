"""A slot move only delays a large command on an endpoint, as on a direct address.

1. Two shards. Store a sorted set of 1.5 million members, and time one ZUNIONSTORE on the direct
   address.
2. Repeat it on an endpoint (the control uses the direct address), while other slots move to its
   shard one after another.
3. Expected: it has its reply within ten times the first duration, and at least 40 s.
"""

import select
import threading
import time

from regression.scenario import IS_CONTROL, Cluster, Connection, SetupError, run_keelkv, run_main
from regression.support.queue_helpers import call_checked, get_endpoint

KNOWN_ISSUE = "large command restarts during resharding"
IS_SOAK = True
MEMBER_COUNT = 1_500_000
COMMAND = (
    "ZUNIONSTORE",
    "{board}next",
    2,
    "{board}current",
    "{board}current",
    "WEIGHTS",
    0.25,
    0.25,
)


def main():
    with Cluster(2, "--workers", 1, "--set", "log.lease_duration=2s") as cluster:
        cluster.wait_until_healthy()
        slot = Connection(cluster.address).call("CLUSTER", "KEYSLOT", "{board}")
        other_shard, shard = sorted(
            cluster.get_status()["shards"],
            key=lambda shard: any(first <= slot <= last for first, last in shard["slots"]),
        )
        direct = Connection(shard["primary"]["address"], 60)
        for first_index in range(0, MEMBER_COUNT, 5000):
            words = [
                word
                for index in range(first_index, first_index + 5000)
                for word in (index % 9973, f"player{index}")
            ]
            call_checked(direct, "ZADD", "{board}current", *words)
        start_time = time.monotonic()
        call_checked(direct, *COMMAND)
        first_duration_s = time.monotonic() - start_time
        timeout_s, stop_event, moved_slots = (
            min(max(40, 10 * first_duration_s), 100),
            threading.Event(),
            [],
        )

        def move_slots():
            for moved_slot in range(other_shard["slots"][0][0], other_shard["slots"][0][1]):
                if stop_event.is_set():
                    return
                run_keelkv(
                    "cluster",
                    "move-slots",
                    "--address",
                    cluster.address,
                    "--slots",
                    moved_slot,
                    "--to",
                    shard["id"],
                )
                moved_slots.append(moved_slot)

        connection = (
            direct if IS_CONTROL else Connection(get_endpoint(cluster, shard["primary"]["node"]), 5)
        )
        mover = threading.Thread(target=move_slots, daemon=True)
        mover.start()
        start_time = time.monotonic()
        connection.send(*COMMAND)
        reply = (
            connection.receive()
            if select.select([connection.socket], [], [], timeout_s)[0]
            else "no reply"
        )
        duration_s = time.monotonic() - start_time
        stop_event.set()
        mover.join()
        if not moved_slots:
            raise SetupError("no slot has moved")
    return (
        reply == MEMBER_COUNT,
        (
            f"expected {MEMBER_COUNT} within {timeout_s:.0f} s ({first_duration_s:.1f} s without"
            f" moves), got {reply!r} after {duration_s:.1f} s and {len(moved_slots)} moves"
        ),
    )


run_main(main)
