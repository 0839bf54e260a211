"""SCRIPT FLUSH on an endpoint, once a second, keeps every slot move from finishing.

1. A client of an endpoint sends SCRIPT FLUSH once a second. The control sends FLUSHALL instead.
2. The operator moves one empty slot to another shard.
3. The move must end within 40 s. The resharding page says that its waits for flushes do not apply
   to endpoints.
"""

import threading

from regression.support.endpoint_helpers import (
    CLUSTER_OPTIONS,
    call_checked,
    get_endpoint,
    run_cluster_command,
)
from regression.scenario import IS_CONTROL, Cluster, Connection, run_main

KNOWN_ISSUE = "script flush stalls slot move"
IS_SOAK = True
COMMAND = ("FLUSHALL",) if IS_CONTROL else ("SCRIPT", "FLUSH")
MOVE_TIMEOUT_S = 40


def repeat_flush(connection, stop_event):
    while not stop_event.wait(1):
        connection.call(*COMMAND)


def main():
    stop_event = threading.Event()
    with Cluster(2, *CLUSTER_OPTIONS) as cluster:
        connection = Connection(get_endpoint(cluster, "a"), 15)
        call_checked(connection, *COMMAND)
        thread = threading.Thread(target=repeat_flush, args=(connection, stop_event), daemon=True)
        thread.start()
        result = run_cluster_command(
            cluster,
            "move-slots",
            "--slots",
            100,
            "--to",
            1,
            "--timeout",
            MOVE_TIMEOUT_S,
            check=False,
        )
        stop_event.set()
        thread.join()
    output = " ".join((result.stderr or result.stdout).split())[-200:]
    return (
        result.returncode == 0,
        f"expected the move to end within {MOVE_TIMEOUT_S} s; got: {output}",
    )


run_main(main)
