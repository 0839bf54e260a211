"""A hash field that has expired on Valkey stays gone after a cutover.

1. A client gives the field `boost` a short lifetime, and just after its end sends HPERSIST for
   `boost` and `gold`. Valkey answers -2 (no such field) and 1. The control names only `boost`.
2. The cutover runs meanwhile, and its pause also stops the source's deletion of expired fields.
3. KeelKV must not have a field for which Valkey has answered -2.
"""

import itertools
import threading
import time

from regression.migration.sources import Scenario
from regression.scenario import IS_CONTROL, NO_REPLY, Connection, SetupError, run_main

FIELDS = ["boost"] if IS_CONTROL else ["boost", "gold"]


def write_until_paused(address, expired_keys):
    connection = Connection(address, timeout_s=3)
    for index in itertools.count():
        key = f"items:{index}"
        if connection.call("HSETEX", key, "EX", 600, "FIELDS", 1, "gold", 100) is NO_REPLY:
            return
        if connection.call("HSETEX", key, "PX", 2, "FIELDS", 1, "boost", 7) is NO_REPLY:
            return
        time.sleep(0.004)
        reply = connection.call("HPERSIST", key, "FIELDS", len(FIELDS), *FIELDS)
        if reply is NO_REPLY:
            return
        if reply[0] == -2:
            expired_keys.append(key)


def main():
    with Scenario() as scenario:
        source, expired_keys = scenario.start_server(), []
        scenario.start_import(source).wait_until_following()
        writer = threading.Thread(target=write_until_paused, args=(source.address, expired_keys))
        writer.start()
        time.sleep(0.5)
        if scenario.run_migration("cutover", source).returncode:
            raise SetupError("the cutover failed")
        writer.join()
        revived = [key for key in expired_keys if scenario.target.call("HGET", key, "boost")]
        assert not any(source.call("HGET", key, "boost") for key in revived)
        return not revived, f"expected none of {len(expired_keys)} expired fields; got {revived}"


run_main(main)
