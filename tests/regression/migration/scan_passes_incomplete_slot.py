"""A `SCAN` during a live migration returns every key of the source, or gets `LOADING`.

1. `import --follow` loads a slow snapshot. In the control, the load ends.
2. A scan must not end without all keys. After the load, it has to return them.
"""

from regression.migration.sources import Scenario, call_once, fill_server
from regression.scenario import IS_CONTROL, ErrorReply, poll_until, run_main, wait_until

KEY_COUNT = 10_000


def count_scanned_keys(scenario):
    """Returns the number of keys, or the first error."""
    address = scenario.cluster.get_primary()["address"]
    cursor, keys = "0", set()
    while True:
        reply = call_once(address, "SCAN", cursor, "COUNT", 1000)
        if isinstance(reply, ErrorReply):
            return reply
        cursor = reply[0]
        keys.update(reply[1])
        if cursor == "0":
            return len(keys)


def main():
    with Scenario(1) as scenario:

        def finish_scan():
            result = count_scanned_keys(scenario)
            return [result] if isinstance(result, int) or "LOADING" in str(result) else None

        source = scenario.start_server(
            "rdbcompression no", f"rdb-key-save-delay {0 if IS_CONTROL else 30_000}"
        )
        fill_server(source, KEY_COUNT, value="v" * 1000)
        live_import = scenario.start_import(source)
        if IS_CONTROL:
            live_import.wait_until_following()
        else:
            wait_until(
                lambda: "LOADING" in str(scenario.target.call("GET", "missing", deadline_s=0.1)),
                60,
                "the load",
            )
        [result] = wait_until(finish_scan, 60, "a scan")
        if isinstance(result, int) and result != KEY_COUNT:
            return False, f"expected {KEY_COUNT} keys or LOADING; got {result} keys"
        source.call("CONFIG", "SET", "rdb-key-save-delay", 0)
        source.call("CLIENT", "KILL", "TYPE", "replica")
        live_import.wait_until_following()
        has_all_keys = poll_until(lambda: count_scanned_keys(scenario) == KEY_COUNT, 60)
        return bool(has_all_keys), f"expected a scan with {KEY_COUNT} keys after the load"


run_main(main)
