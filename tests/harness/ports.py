"""Reserves loopback port ranges across concurrent test processes."""

import socket

from harness.waiting import wait_until

# Below the kernel's ephemeral range, so no outgoing connection takes a reserved port.
FIRST_PORT = 10000
END_PORT = 32000
PORTS_PER_RANGE = 1000
BASE_PORTS = list(range(FIRST_PORT, END_PORT, PORTS_PER_RANGE))
# The stored clusters of tests/released_formats need this range.
BASE_PORTS.remove(19000)
RESERVATION_TIMEOUT_S = 600


def is_port_free(port: int) -> bool:
    with socket.socket() as probe:
        probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        try:
            probe.bind(("127.0.0.1", port))
        except OSError:
            return False
    return True


def try_reserve_range(base_port: int) -> socket.socket | None:
    """Returns the lock of the range at `base_port`, or None if the range is in use.

    The lock is a name in the abstract socket namespace, which the kernel frees on process exit.
    """
    lock = socket.socket(socket.AF_UNIX)
    try:
        lock.bind(f"\0keelkv-test-ports-{base_port}")
    except OSError:
        lock.close()
        return None
    if all(is_port_free(base_port + offset) for offset in range(PORTS_PER_RANGE)):
        return lock
    lock.close()
    return None


class PortRange:
    """Holds exclusive use of the ports `base_port` to `base_port + 999` until `release`.

    `fixed_base_port` is for stored cluster state, which contains its addresses.
    """

    def __init__(self, fixed_base_port: int | None = None) -> None:
        self._candidates = [fixed_base_port] if fixed_base_port else BASE_PORTS
        self.base_port, self._lock = wait_until(
            self._find_free_range,
            "a port range is free",
            RESERVATION_TIMEOUT_S,
            interval_s=0.2,
        )

    def _find_free_range(self) -> tuple[int, socket.socket] | None:
        for base_port in self._candidates:
            if lock := try_reserve_range(base_port):
                return base_port, lock
        return None

    def release(self) -> None:
        self._lock.close()

    def __enter__(self) -> "PortRange":
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.release()
