"""Busy event loops pin themselves, in data nodes and in log nodes."""

from contextlib import suppress
from pathlib import Path


def list_thread_names(pid):
    names = []
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with suppress(FileNotFoundError, ProcessLookupError):  # The thread has exited.
            names.append((thread / "comm").read_text().strip())
    return names


# Whether a core is free to reserve depends on the machine's other load. The thread that keeps the
# others off the reserved cores exists exactly while an event loop is ready to pin itself.
def test_every_node_is_ready_to_pin_its_event_loops(shared_cluster):
    for node in shared_cluster.get_status()["nodes"]:
        assert "confiner" in list_thread_names(node["pid"]), node["name"]
