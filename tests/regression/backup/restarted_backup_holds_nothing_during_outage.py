"""A backup that starts during an outage of its archive keeps the logs from being trimmed.

1. An S3 store with an archive answers every request with status 503. No earlier trim hold is left.
2. A backup starts, a client writes 30 keys, and a snapshot is taken. The control takes none.
3. The store recovers. The time after those writes must be restorable.
"""

import threading

from regression.backup.backup_helpers import Archive, format_time, mark_time, write_numbered_keys
from regression.backup.s3_mock import CREDENTIALS, S3Mock
from regression.scenario import IS_CONTROL, run_main, wait_until
from regression.topology.deployment import Deployment


def main():
    server, has_request = S3Mock(), threading.Event()
    with Deployment(1) as cluster, Archive(cluster, server.options, CREDENTIALS) as archive:
        archive.run_backup_once()
        server.execute_request = lambda *_: (503, b"<Error><Code>SlowDown</Code></Error>")
        server.before_request = lambda *_: has_request.set()
        with archive.run_backup():
            wait_until(has_request.is_set, 30, "the backup's first request")
            write_numbered_keys(cluster, "key")
            restore_time = format_time(mark_time())
            write_numbered_keys(cluster, "later")
            if not IS_CONTROL:
                cluster.run_command("snapshot", "--timeout", 4, check=False)
            del server.execute_request
            archive.wait_until_archived(60)
        return archive.check_key_count(restore_time, 30)


run_main(main)
