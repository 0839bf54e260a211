"""A reported time stays restorable on an S3 store that ignores the conditions of writes.

1. The store stalls on one PUT of the catalog, and the backup is killed.
2. A client writes a key, and a second backup archives it.
3. The store completes the stalled PUT. In the control, it does so before step 2.
4. The reported time must be restorable, also after a third backup, which leaves one numbered copy.
"""

import threading

from regression.backup.backup_helpers import Archive, call_checked, create_router, format_time
from regression.backup.s3_mock import CREDENTIALS, S3Mock
from regression.scenario import IS_CONTROL, Cluster, run_main, wait_until


def main():
    server = S3Mock(has_conditional_writes=False)
    has_stalled, may_complete = threading.Event(), threading.Event()

    def stall_first_catalog_put(method, name):
        if (method, name) == ("PUT", "catalog") and not has_stalled.is_set():
            has_stalled.set()
            may_complete.wait()

    def complete_put():
        catalog = server.objects["catalog"]
        may_complete.set()
        wait_until(lambda: server.objects["catalog"] is not catalog, 30, "the late PUT")

    with Cluster(1) as cluster, Archive(cluster, server.options, CREDENTIALS) as archive:
        with archive.run_backup() as backup:
            archive.wait_until_archived()
            server.before_request = stall_first_catalog_put
            wait_until(has_stalled.is_set, 30, "a PUT of the catalog")
            backup.kill()
        if IS_CONTROL:
            complete_put()
        call_checked(create_router(cluster), "SET", "key", 1)
        archive.run_backup_once()
        reported_time = format_time(archive.get_times()["latest"])
        if not IS_CONTROL:
            complete_put()
        for _ in range(2):
            is_restorable, description = archive.check_key_count(reported_time, 1)
            if not is_restorable:
                return False, description
            archive.run_backup_once()
    copy_count = sum(name.startswith("numbered-catalogs/") for name in server.objects)
    return copy_count <= 1, f"expected at most 1 numbered copy; got {copy_count}"


run_main(main)
