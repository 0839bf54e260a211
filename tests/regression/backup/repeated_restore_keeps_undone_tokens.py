"""A restore that is interrupted and repeated must give the same result as one that is not.

1. Store 100,000 keys, note the time, and create the key {player}reward with an idempotency token.
2. Run FLUSHALL, and restore the same cluster to the noted time.
3. Kill the restore once it has written a key, and repeat it with --replace, as the manual says. The
   control does not kill it.
4. Resend the request. Its write was undone, so it must apply again or get an error.
"""

import subprocess

from regression.backup.backup_helpers import (
    Archive,
    call_checked,
    create_router,
    mark_time,
    run_pipeline,
)
from regression.scenario import EXECUTABLE, IS_CONTROL, Cluster, ErrorReply, SetupError, run_main


REQUEST = ("IDEMPOTENT", "{player}request-1", "INCRBY", "{player}reward", 100)


def main():
    with Cluster(1, "--workers", 2) as cluster, Archive(cluster) as archive:
        client = create_router(cluster)
        run_pipeline(
            cluster.get_primary()["address"],
            [("SET", f"key:{index}", "v") for index in range(100_000)],
        )
        restore_time = mark_time()
        call_checked(client, *REQUEST)
        call_checked(client, "FLUSHALL")
        archive.run_backup_once()
        if not IS_CONTROL:
            process = subprocess.Popen(
                [
                    EXECUTABLE,
                    *map(str, archive.make_restore_arguments(cluster.address, restore_time)),
                ]
            )
            while process.poll() is None and client.call("DBSIZE") == 0:
                pass
            process.kill()
            if process.wait() != -9:
                raise SetupError("the restore ended before it was killed")
        print(archive.restore(cluster.address, restore_time, "--replace").stdout)
        reply, value = client.call(*REQUEST), client.call("GET", "{player}reward")
        return (
            isinstance(reply, ErrorReply) or value == "100",
            f"the resend replied {reply!r}; expected the stored value '100', got {value!r}",
        )


run_main(main)
