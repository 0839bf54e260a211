"""A PUT of a killed backup's catalog completes after those of the next backup."""

import threading

from regression.backup.backup_helpers import Archive, call_checked, create_router, format_time
from regression.backup.s3_mock import CREDENTIALS, S3Mock
from regression.scenario import IS_CONTROL, wait_until


def check_late_put(cluster_class, first_executable):
    """Returns the result for `run_main`. `first_executable` runs the backup that is killed."""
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

    with cluster_class(1) as cluster, Archive(cluster, server.options, CREDENTIALS) as archive:
        with archive.run_backup(executable=first_executable) as backup:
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
