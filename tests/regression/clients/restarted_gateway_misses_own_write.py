"""A READONLY read on a site address sees every write that was acknowledged through that copy.

All nodes lose power directly after the writes. The control omits the power loss.
"""

import contextlib
import time

from regression.scenario import (
    IS_CONTROL,
    Connection,
    ErrorReply,
    HealthyCluster,
    SetupError,
    run_main,
)

SITE_B_ADDRESS = "127.0.0.1:7375"


def read_counter():
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError), contextlib.closing(Connection(SITE_B_ADDRESS)) as reader:
            if reader.call("READONLY") == "OK":
                reply = reader.call("GET", "counter")
                if not isinstance(reply, ErrorReply):
                    return int(reply or 0)
        time.sleep(0.002)
    raise SetupError(f"{SITE_B_ADDRESS} served no read within 30 s")


def main():
    with HealthyCluster(1, "--workers", 1, "--set", "log.journal_size=8MiB") as cluster:
        for attempt_index in range(6):
            read_counter()
            with contextlib.closing(Connection(SITE_B_ADDRESS)) as writer:
                replies = [writer.call("INCR", "counter") for _ in range(20)]
            expected = max((reply for reply in replies if isinstance(reply, int)), default=0)
            if not IS_CONTROL:
                cluster.run_local("kill", "--reboot", *"abc")
                cluster.run_local("start", *"abc")
            actual = read_counter()
            if actual < expected:
                return (
                    False,
                    f"attempt {attempt_index}: INCR returned {expected}, then GET {actual}",
                )
            cluster.run_local("heal")
            cluster.wait_until_healthy()
        return True, "every READONLY read saw the acknowledged writes"


if __name__ == "__main__":
    run_main(main)
