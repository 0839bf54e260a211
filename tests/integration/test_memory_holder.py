"""Tests the process that lets a crashed data node's sockets close before its memory is freed."""

from pathlib import Path

from harness import wait_until
from harness.processes import is_process_running


def test_holder_shares_memory_but_no_socket_and_exits_after_a_crash(cluster):
    node_pid = cluster.get_node("data-a1")["pid"]
    children = Path(f"/proc/{node_pid}/task/{node_pid}/children").read_text().split()
    if b"__sanitizer_" in cluster.executable.read_bytes() or "san.so" in read_mappings(node_pid):
        assert children == []
        return
    (holder_pid,) = map(int, children)
    descriptors = [str(path.readlink()) for path in Path(f"/proc/{holder_pid}/fd").iterdir()]
    assert [name.partition(":")[0] for name in descriptors] == ["pipe"]
    wait_until(
        lambda: read_mappings(holder_pid) == read_mappings(node_pid), "the mappings are the same"
    )

    cluster.kill_nodes("data-a1")
    wait_until(lambda: not is_process_running(holder_pid), "the memory holder exits")


def read_mappings(pid):
    return Path(f"/proc/{pid}/maps").read_text()
