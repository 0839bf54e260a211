"""During a reload, KeelKV answers nil for keys that it had copied and that nobody has deleted.

1. The import has copied 200,000 keys of a standalone source. No client changes them.
2. The source executes SORT ... BY ... ALPHA STORE with equal weights on other keys, which causes a
   reload.
3. A client reads copied keys on KeelKV until the result of SORT is there and the import follows
   again.
4. Each read must return the value or an error. Control: the weights differ, so there is no reload.
"""

import random
import threading

from regression.scenario import IS_CONTROL, Connection, run_main, wait_until
from regression.migration.sources import Scenario


KEY_COUNT = 200_000


def main():
    with Scenario() as scenario:
        source = scenario.start_server()
        source.call("DEBUG", "POPULATE", KEY_COUNT)
        source.call("RPUSH", "{p}names", "a", "b")
        source.call("MSET", "{p}team:a", "red", "{p}team:b", "blue" if IS_CONTROL else "red")
        live_import = scenario.start_import(source)
        live_import.wait_until_following()
        reader, replies, is_stopped = (
            Connection(scenario.list_primaries()[0]),
            [],
            threading.Event(),
        )

        def read_keys():
            while not is_stopped.is_set():
                replies.append(reader.call("GET", f"key:{random.randrange(KEY_COUNT)}"))

        thread = threading.Thread(target=read_keys, daemon=True)
        thread.start()
        source.call("SORT", "{p}names", "BY", "{p}team:*", "ALPHA", "STORE", "{p}sorted")
        wait_until(
            lambda: scenario.target.call("EXISTS", "{p}sorted") == 1, 60, "the result of SORT"
        )
        live_import.wait_until_following()
        is_stopped.set()
        thread.join()
        return (
            None not in replies,
            (
                f"expected a value or an error; {replies.count(None)} of {len(replies)} reads"
                " returned nil"
            ),
        )


run_main(main)
