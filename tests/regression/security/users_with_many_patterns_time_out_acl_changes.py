"""Users within the stated limits (64 KiB each, 16 MiB in all) can be changed while every node is
up.

1. An operator creates up to 40 users, one after another, each with 10,000 key patterns (59 KB).
   In the control, each user has one pattern of that size.
2. No node is down, so every ACL SETUSER must get OK.
"""

from regression.scenario import IS_CONTROL, Cluster, Connection, run_main


PATTERNS = ["~" + "x" * 59_000] if IS_CONTROL else [f"~{index}" for index in range(10_000)]


def main():
    with Cluster(1, "--workers", 1) as cluster:
        cluster.wait_until_healthy()
        operator = Connection(cluster.get_primary()["address"], 40)
        for index in range(40):
            reply = operator.call("ACL", "SETUSER", f"user{index}", "on", *PATTERNS)
            if reply != "OK":
                break
        return reply == "OK", f"expected OK for 40 users; user number {index + 1} got {reply!r}"


run_main(main)
