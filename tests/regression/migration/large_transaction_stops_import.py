"""A script of the source that writes 100 MB in small values to one slot stops the import.

1. The import follows a standalone source.
2. One script on the source sets 100,000 keys with one hash tag to 1,000 bytes each.
3. The import must keep running, with or without a reload, and KeelKV must get every key.
Control: the same writes come from ten scripts.
"""

from regression.scenario import IS_CONTROL, poll_until, run_main
from regression.migration.sources import Scenario

KEY_COUNT = 100_000
SCRIPT = "for index = ARGV[1], ARGV[2] do redis.call('SET', '{p}' .. index, ARGV[3]) end"


def main():
    with Scenario() as scenario:
        source = scenario.start_server()
        live_import = scenario.start_import(source)
        live_import.wait_until_following()
        step = KEY_COUNT // 10 if IS_CONTROL else KEY_COUNT
        for first in range(0, KEY_COUNT, step):
            source.call("EVAL", SCRIPT, 0, first, first + step - 1, "v" * 1000)

        def count_keys():
            return scenario.target.call("DBSIZE")

        poll_until(lambda: not live_import.is_running() or count_keys() == KEY_COUNT, 30)
        key_count = count_keys()
        return (
            key_count == KEY_COUNT,
            f"expected {KEY_COUNT} keys, got {key_count}; {live_import.get_last_event()[:200]}",
        )


run_main(main)
