"""Resident memory stays within 110% of max_memory, also while a read decompresses keys.

1. With max_memory of 128 MiB, store 500 sparse bitmaps of 300 KB, and wait until they are
   compressed.
2. Send one EXISTS with all of them.
3. The peak resident memory of the primary's node must stay within 110%, whatever EXISTS replies.
The control sends one EXISTS for each key.
"""

from regression.scenario import IS_CONTROL, Cluster, Connection, run_main, wait_until
from regression.store.store_helpers import read_info, read_peak_resident_bytes, store_with_retries


MAX_MEMORY_MIB = 128
KEY_COUNT = 500


def main():
    with Cluster(
        1,
        "--workers",
        2,
        "--set",
        f"data_nodes.max_memory={MAX_MEMORY_MIB}MiB",
        "--set",
        "server.compress_after=1s",
        "--set",
        "log.lease_duration=2s",
    ) as cluster:
        primary = Connection(cluster.get_primary()["address"], 30)
        pid = cluster.get_nodes(name=cluster.get_primary()["node"])[0]["pid"]
        names = [f"{{seen}}{index}" for index in range(KEY_COUNT)]
        store_with_retries(
            primary, [("SETBIT", name, 2_400_000, 1) for name in names], batch_size=1
        )
        wait_until(
            lambda: int(read_info(primary, "memory")["compressed_keys"]) == KEY_COUNT,
            30,
            "compression",
        )
        initial_mib = read_peak_resident_bytes(pid) >> 20
        reply = (
            sum(primary.call("EXISTS", name) for name in names)
            if IS_CONTROL
            else primary.call("EXISTS", *names)
        )
        peak_mib = read_peak_resident_bytes(pid) >> 20
        return (
            peak_mib <= 1.1 * MAX_MEMORY_MIB,
            (
                f"expected a peak of at most {1.1 * MAX_MEMORY_MIB:.0f} MiB; the peak went from"
                f" {initial_mib} to {peak_mib} MiB with used_memory"
                f" {read_info(primary, 'memory')['used_memory_human']}, and EXISTS replied"
                f" {reply!r}"
            ),
        )


run_main(main)
