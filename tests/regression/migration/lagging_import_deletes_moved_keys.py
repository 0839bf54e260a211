"""`detach` keeps no copy that lacks moved keys, also if the source is lost while the import lags.

1. The import follows a Valkey cluster with two shards. KeelKV's writes are paused, so it lags.
2. A client deletes a key and writes another. The source then migrates 100 keys, and is lost.
3. KeelKV resumes. `detach` must refuse or keep the 100 keys, and the client's writes must apply.
The second run suspends the import during the move. Control: no key is migrated.
"""

import signal

from regression.migration.sources import Scenario, call_once, fill_server, get_key_slot
from regression.scenario import IS_CONTROL, SetupError, poll_until, run_main, wait_until

PREFIX = "{b}"
KEYS = [f"{PREFIX}:{index}" for index in range(100)]


def migrate_keys(exporter, importer):
    slot = get_key_slot(PREFIX)
    replies = [
        importer.call("CLUSTER", "SETSLOT", slot, "IMPORTING", exporter.call("CLUSTER", "MYID")),
        exporter.call("CLUSTER", "SETSLOT", slot, "MIGRATING", importer.call("CLUSTER", "MYID")),
        exporter.call("MIGRATE", "127.0.0.1", importer.port, "", 0, 30_000, "KEYS", *KEYS),
    ]
    if replies != ["OK"] * 3:
        raise SetupError(f"the slot move got {replies}")


def count_questions(server):
    statistics = server.call("INFO", "commandstats")
    return int(statistics.partition("cmdstat_cluster|nodes:calls=")[2].partition(",")[0])


def write_until_observed(server):
    """Of two further CLUSTER NODES requests, the second began after the earlier writes."""
    min_count = count_questions(server) + 2
    poll_until(lambda: server.call("INCR", "{f}:count") and count_questions(server) > min_count, 20)


def run_scenario(suspends_import):
    with Scenario() as scenario:
        first, second = scenario.start_source_cluster(2)[0]
        fill_server(first, len(KEYS), PREFIX)
        live_import = scenario.start_import(first)
        live_import.wait_until_following()
        primary = scenario.list_primaries()[0]
        call_once(primary, "CLIENT", "PAUSE", 60_000, "WRITE")
        first.call("SET", "{f}:deleted", 1)
        first.call("DEL", "{f}:deleted")
        first.call("SET", "{f}:later", 1)
        write_until_observed(first)
        if suspends_import:
            live_import.process.send_signal(signal.SIGSTOP)
        if not IS_CONTROL:
            migrate_keys(first, second)
        if not suspends_import:
            write_until_observed(first)
        first.call("PING")
        first.kill_process()
        second.kill_process()
        live_import.process.send_signal(signal.SIGCONT)
        call_once(primary, "CLIENT", "UNPAUSE")
        wait_until(
            lambda: f"{first.address}: reconnecting" in live_import.read_log(),
            60,
            "the end of the stream",
        )
        detach = scenario.run_migration("detach")
        key_count = scenario.target.call("EXISTS", *KEYS) if detach.returncode == 0 else None
        values = scenario.target.call("MGET", "{f}:deleted", "{f}:later")
        print(f"migrated keys after detach: {key_count}; the client's keys: {values}")
        is_refused = detach.returncode != 0 and not IS_CONTROL
        return (is_refused or key_count == len(KEYS)) and values == [None, "1"]


def main():
    results = [run_scenario(suspends_import) for suspends_import in (False, True)]
    return all(results), f"expected all keys or a refusal in both runs; got {results}"


run_main(main)
