"""FAILOVER on the source selects the import as the new primary, and leaves the source without one.

1. The import follows a standalone primary, and a real replica attaches after it. --source lists
   both servers.
2. The operator sends FAILOVER to the primary.
3. Within 20 s one of the two servers must accept a write, and KeelKV must get it.
Control: FAILOVER TO names the real replica.
"""

import time

from regression.scenario import IS_CONTROL, poll_until, run_main
from regression.migration.sources import Scenario, fill_server


def main():
    with Scenario() as scenario:
        primary, replica = scenario.start_server(), scenario.start_server()
        fill_server(primary, 100)
        scenario.start_import(primary, replica).wait_until_following()
        replica.follow_primary(primary)
        primary.call("SET", "key:0", "before")
        time.sleep(1.5)
        print(primary.call("FAILOVER", *(["TO", "127.0.0.1", replica.port] if IS_CONTROL else [])))
        time.sleep(2)
        is_written = poll_until(
            lambda: any(
                server.call("SET", "late", "v", timeout_s=1) == "OK"
                for server in (replica, primary)
            ),
            20,
        )
        is_copied = is_written and poll_until(
            lambda: scenario.target.call("GET", "late") == "v", 20
        )
        info = primary.get_info()
        return (
            bool(is_copied),
            (
                f"expected a writable source; written: {bool(is_written)}, copied:"
                f" {bool(is_copied)}; the old primary has role {info['role']}, master_port"
                f" {info.get('master_port')} and state {info['master_failover_state']}"
            ),
        )


run_main(main)
