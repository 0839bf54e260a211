"""A cluster serves again after a power loss with one corrupt disk.

1. Write 10 keys. Stop log-b1 and log-c1, so that one more SET reaches only log-a1 and is never
   acknowledged.
2. Run `local down`, and change one byte of that SET in log-a1's segment (the trigger).
3. Start every node. Expected: the 10 keys read back within 40 s, from the two intact members.
"""

from regression.scenario import IS_CONTROL, Connection, SetupError, poll_until, run_main, wait_until
from regression.log.log_faults import LogCluster, overwrite_marker


MARKER = b"never-acknowledged-value"


def append_uncommitted_write(cluster):
    """Leaves log-b1 and log-c1 paused, unless the primary has lost its lease before the SET."""

    def has_marker():
        paths = cluster.get_log_directory("log-a1").iterdir()
        return any(MARKER in path.read_bytes() for path in paths)

    cluster.wait_until_healthy()
    connection = Connection(cluster.get_primary()["address"])
    cluster.run_local("pause", "log-b1", "log-c1")
    connection.send("SET", "unacknowledged", MARKER)
    if poll_until(has_marker, 10):
        return True
    cluster.run_local("resume", "log-b1", "log-c1")
    return False


def main():
    with LogCluster() as cluster:
        keys = cluster.write_keys("key", 10)
        cluster.wait_until_replicated()
        wait_until(lambda: append_uncommitted_write(cluster), 90, "a write that only log-a1 has")
        cluster.run_local("kill", "log-b1", "log-c1")
        cluster.run_local("down")
        directory = cluster.get_log_directory("log-a1")
        if not any(MARKER in path.read_bytes() for path in directory.glob("segment-0-*")):
            raise SetupError("log-a1 has not stored the SET in a segment")
        if not IS_CONTROL:
            overwrite_marker(directory, "segment-0-*", MARKER)
        cluster.run_local("start", "a", "b", "c")
        missing_count = cluster.count_missing_keys(keys, deadline_s=40)
        if missing_count != 0:
            print(cluster.get_status()["problems"])
            result = cluster.run_cluster(
                "force-recover", "--shard", 0, "--accept-data-loss", "--timeout", 15, check=False
            )
            print(f"force-recover exited with {result.returncode}: {result.stderr}")
            cluster.print_output("log-a1", line_count=3)
        return missing_count == 0, f"expected 10 readable keys within 40 s, got {missing_count!r}"


run_main(main)
