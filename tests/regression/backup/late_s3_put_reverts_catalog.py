"""A time that was once reported as restorable stays so.

1. The S3 server receives one PUT of the catalog and stalls on it. The backup times out and repeats
   the request.
2. A client writes 20 keys, `backup status` reports a later time as restorable, and the backup is
   stopped.
3. The server completes the stalled PUT.
4. A restore to the reported time must have the 20 keys.
The control stalls no request.
"""

import threading
import time

from regression.backup.backup_helpers import Archive, call_checked, create_router, list_keys
from regression.scenario import IS_CONTROL, Cluster, SetupError, run_main
from regression.backup.s3_mock import CREDENTIALS, S3Mock


def main():
    server, has_stalled, may_complete = S3Mock(), threading.Event(), threading.Event()

    def stall_first_catalog_put(method, name):
        if method == "PUT" and name.startswith("catalog") and not has_stalled.is_set():
            has_stalled.set()
            if not IS_CONTROL:
                may_complete.wait()

    with Cluster(1) as cluster, Archive(cluster, server.options, CREDENTIALS) as archive, Cluster(
        1, base_port=9000
    ) as target:
        router = create_router(cluster)
        with archive.run_backup():
            archive.wait_until_archived()
            server.before_request = stall_first_catalog_put
            if not has_stalled.wait(10):
                raise SetupError("the backup wrote no catalog within 10 s")
            for index in range(20):
                call_checked(router, "SET", f"key:{index}", index)
            archive.wait_until_archived(60)
            reported_time = archive.get_times()["latest"]
        may_complete.set()
        time.sleep(1)
        latest_time = archive.get_times()["latest"]
        result = archive.restore(target.address, reported_time, check=False)
        key_count = len(list_keys(target))
    return (
        key_count == 20,
        (
            f"expected 20 keys at the reported time; got {key_count}, `latest` moved by"
            f" {latest_time - reported_time:+.1f} s, exit status {result.returncode}:"
            f" {result.stderr.strip()[-100:]}"
        ),
    )


run_main(main)
