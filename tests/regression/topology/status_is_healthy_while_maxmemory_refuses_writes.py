"""`cluster status --check` exits with 1 unless the cluster is healthy.

1. Store 8 MB, and run `CONFIG SET maxmemory 4mb`.
2. Wait until writes get OOM.
3. `cluster status --check` must report a problem within 30 s, as it does at `max_memory`.
The control sets no limit, and expects no problem.
"""

import os

from regression.scenario import (
    IS_CONTROL,
    Cluster,
    Connection,
    SetupError,
    poll_until,
    run_keelkv,
    run_main,
    wait_until,
)

KNOWN_ISSUE = "status is healthy while maxmemory refuses writes"
IS_SOAK = True


def main():
    with Cluster(1) as cluster:
        cluster.wait_until_healthy()
        connection = Connection(cluster.get_status()["sites"][0]["standalone_endpoints"][0], 30)
        for index in range(80):
            if (reply := connection.call("SET", f"key:{index}", os.urandom(100_000))) != "OK":
                raise SetupError(f"SET returned {reply!r}")

        def check_status():
            return run_keelkv(
                "cluster", "status", "--address", cluster.address, "--check", check=False
            )

        if IS_CONTROL:
            is_healthy = bool(poll_until(lambda: check_status().returncode == 0, 60))
            return is_healthy, f"expected no problem without a limit, got is_healthy={is_healthy}"
        if (reply := connection.call("CONFIG", "SET", "maxmemory", "4mb")) != "OK":
            raise SetupError(f"CONFIG SET returned {reply!r}")
        wait_until(
            lambda: str(connection.call("SET", "probe", "value")).startswith("OOM"),
            30,
            "an OOM reply",
        )
        is_reported = bool(
            poll_until(lambda: "memory" in check_status().stdout.partition("\n\n")[0], 30)
        )
        result, reply = check_status(), connection.call("SET", "probe", "value")
    return (
        is_reported and result.returncode == 1,
        (
            f"expected a memory problem and exit status 1 while SET gets {reply[:3]!r}; "
            f"got {result.stdout.splitlines()[1]!r} and exit status {result.returncode}"
        ),
    )


run_main(main)
