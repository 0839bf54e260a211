"""Restores to a time before a deletion whose timestamp is too early."""

import re

from regression.backup.backup_helpers import Archive, create_router, format_time, mark_time
from regression.support.cluster_helpers import (
    Clocks,
    call_checked,
    get_site,
    leave_two_machines,
)
from regression.scenario import IS_CONTROL, ErrorReply, wait_until


def restore_before_disputed_write(cluster_type):
    with Clocks() as clocks, cluster_type(1, "log.lease_duration=1s") as cluster, Archive(
        cluster
    ) as archive:
        primary, other_site, failed_site = leave_two_machines(cluster)
        router = create_router(cluster)
        call_checked(router, "SET", "key", 1)
        archive.run_backup_once()
        slow_site = get_site(primary["node"])
        slow_nodes = (f"log-{slow_site}1", f"data-{slow_site}1")
        other_nodes = (f"log-{other_site}1", f"data-{other_site}1")
        if not IS_CONTROL:
            # A step of only one clock would show which is wrong.
            clocks.set_wall_offset(0.2, *other_nodes)
            clocks.set_wall_offset(-30, *slow_nodes)
            probe = ("SET", "missing", 1, "XX", "EX", 3600)
            wait_until(
                lambda: isinstance(router.call(*probe, deadline_s=2), ErrorReply),
                60,
                "the shard's time to be unknown",
            )
        restore_time = format_time(mark_time())
        call_checked(router, "DEL", "key")
        clocks.set_wall_offset(0, *slow_nodes, *other_nodes)
        cluster.run_local("start", failed_site)
        cluster.wait_until_healthy()
        archive.run_backup_once()
        return check_key_is_restorable(archive, restore_time)


def check_key_is_restorable(archive, restore_time):
    result = archive.check_key_count(restore_time, 1)
    refusal = re.search(r"exclude them with --time (\S+),", result[1])
    return archive.check_key_count(refusal[1], 1) if refusal else result
