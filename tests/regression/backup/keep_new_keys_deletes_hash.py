"""With --keep-new-keys, a repair deletes no key that would have expired since --time.

1. At --time, a hash has one field, which expires a second later. A string expires then too.
2. After that, a client writes both keys again, without deadlines.
3. `restore --hash-tag --keep-new-keys` must keep both.
The control puts the deadline on the hash instead of its field.
"""

import time

from regression.backup.backup_helpers import Archive, call_checked, create_router, mark_time
from regression.scenario import IS_CONTROL, Cluster, run_main


def main():
    with Cluster(1) as cluster, Archive(cluster) as archive:
        router = create_router(cluster)
        call_checked(router, "SET", "{p}:session", "old", "PX", 1000)
        call_checked(router, "HSET", "{p}:items", "boost", 1)
        call_checked(
            router,
            *(
                ("PEXPIRE", "{p}:items", 1000)
                if IS_CONTROL
                else ("HPEXPIRE", "{p}:items", 1000, "FIELDS", 1, "boost")
            ),
        )
        repair_time = mark_time()
        time.sleep(1.5)
        call_checked(router, "SET", "{p}:session", "new")
        call_checked(router, "HSET", "{p}:items", "sword", 1)
        archive.run_backup_once()
        output = archive.repair(
            cluster.address, repair_time, "--hash-tag", "p", "--keep-new-keys"
        ).stdout
        values = [router.call("GET", "{p}:session"), router.call("HGETALL", "{p}:items")]
    return (
        values == ["new", ["sword", "1"]],
        (
            f"expected ['new', ['sword', '1']]; got {values} after:"
            f" {' '.join(output.splitlines()[:2])}"
        ),
    )


run_main(main)
