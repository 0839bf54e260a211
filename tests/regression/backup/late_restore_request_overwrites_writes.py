"""No request of a finished restore undoes a later acknowledged write.

1. `keelkv restore` runs through a proxy, which delays the first connection that carries a RESTORE.
2. The tool times out, repeats the request on a new connection, and exits with 0.
3. A client overwrites the key, and the write is acknowledged. Then the delayed bytes arrive, as
   after a TCP retransmission.
4. The key must have the client's value.
The control delivers the bytes before the client writes.
"""

import time

from regression.backup.backup_helpers import Archive, call_checked, create_router
from regression.backup.delaying_proxy import PROXY_PORT, DelayingProxy
from regression.scenario import IS_CONTROL, Cluster, SetupError, run_main


TARGET_PORT = 9000


def main():
    with Cluster(1) as cluster, Archive(cluster) as archive, Cluster(
        1, base_port=TARGET_PORT
    ) as target:
        call_checked(create_router(cluster), "SET", "gold", "archived")
        archive.run_backup_once()
        proxy = DelayingProxy(TARGET_PORT, b"ABSTTL")
        result = archive.restore(f"127.0.0.1:{PROXY_PORT}", check=False)
        if not proxy.has_delayed.is_set():
            raise SetupError(f"the proxy saw no RESTORE: {result.stderr.strip()[-200:]}")
        if result.returncode != 0:
            return True, f"the restore failed with exit status {result.returncode}"
        if IS_CONTROL:
            proxy.may_deliver.set()
            time.sleep(1)
        router = create_router(target)
        call_checked(router, "SET", "gold", "live")
        proxy.may_deliver.set()
        time.sleep(1)
        value = router.call("GET", "gold")
    return (
        value == "live",
        f"expected the acknowledged value 'live' after a restore with exit status 0; got {value!r}",
    )


run_main(main)
