"""A restore with --replace succeeds or changes nothing, whatever was set after its time.

1. A string of 64 MiB is archived.
2. `large-command-timeout` is lowered, which the restore has to undo. The control keeps it.
3. After the restore, the value must be readable.
"""

import os

from regression.backup.backup_helpers import Archive, mark_time
from regression.scenario import IS_CONTROL, Connection, run_main
from regression.support.cluster_helpers import SmallCluster, call_checked

VALUE_BYTES = 64 * 2**20


def main():
    with SmallCluster(1) as cluster, Archive(cluster) as archive:
        connection = Connection(cluster.get_primary()["address"], 30)
        call_checked(connection, "SET", "key", os.urandom(VALUE_BYTES // 2).hex())
        restore_time = mark_time()
        if not IS_CONTROL:
            call_checked(connection, "CONFIG", "SET", "large-command-timeout", 10)
        archive.run_backup_once()
        for _ in range(2):
            print(archive.repair(cluster.address, restore_time, check=False).stderr)
        length = connection.call("STRLEN", "key")
    return length == VALUE_BYTES, f"expected {VALUE_BYTES} bytes; got {length}"


run_main(main)
