"""A live import deletes its copy and exits at a reload while the node of `--address` is down.

1. `import --follow --address NODE` follows a Valkey with 1,000 keys.
2. That data node is killed, and its shards fail over. The control kills another data node.
   The import still applies a write.
3. A disconnection exceeds `repl-backlog-size`, so the import must load the source again.
4. The import must follow again, and KeelKV must have every key.
"""

import signal

from regression.migration.sources import Scenario, fill_server
from regression.scenario import IS_CONTROL, Router, poll_until, run_main, wait_until


def main():
    with Scenario(3) as scenario:
        cluster = scenario.cluster
        source = scenario.start_server("repl-backlog-size 16kb")
        fill_server(source, 1000)
        live_import = scenario.start_import(source)
        live_import.wait_until_following()
        target = Router([cluster.get_nodes(name="data-c1")[0]["address"]])

        cluster.run_local("kill", "data-b1" if IS_CONTROL else "data-a1")
        source.call("SET", "after-failover", 1)
        wait_until(lambda: target.call("GET", "after-failover") == "1", 30, "the next write")

        live_import.process.send_signal(signal.SIGSTOP)
        source.call("CLIENT", "KILL", "TYPE", "replica")
        fill_server(source, 1000, "later", "v" * 1000)
        live_import.process.send_signal(signal.SIGCONT)

        def has_reloaded():
            return target.call("STRLEN", "later:999", deadline_s=1) == 1000

        has_ended = poll_until(lambda: not live_import.is_running() or has_reloaded(), 60)
        return bool(has_ended) and live_import.is_running(), (
            "expected a running import, and 'v' for GET key:0; got exit status"
            f" {live_import.process.poll()} and {target.call('GET', 'key:0', deadline_s=1)!r}:"
            f" {live_import.get_last_event()}"
        )


run_main(main)
