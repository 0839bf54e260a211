"""Adds routers to a local cluster, which itself starts one in each site."""

from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

from comparison.servers import run_process, wait_for_port
from harness import PortRange


@contextmanager
def start_further_routers(routers: list[Any], count: int) -> Iterator[list[Any]]:
    """Starts `count` copies of each of `routers`, and yields their site, address and pid."""
    with ExitStack() as cleanup:
        ports = PortRange()
        cleanup.callback(ports.release)
        copies = []
        for port, router in enumerate(routers * count, ports.base_port):
            command = Path(f"/proc/{router['pid']}/cmdline").read_text().split("\0")[:-1]
            command = [word for word in command if not word.startswith(("--listen", "--metrics"))]
            pid = cleanup.enter_context(run_process(*command, f"--listen=127.0.0.1:{port}"))
            copies.append({"site": router["site"], "address": wait_for_port(port), "pid": pid})
        yield copies
