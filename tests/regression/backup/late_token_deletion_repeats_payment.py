"""No request of a finished restore deletes the token of a later acknowledged write.

1. A payment with a token follows the time to which `keelkv restore --hash-tag` returns the player.
2. A proxy delays the first connection that carries a TOKENDEL. The tool repeats the request on a
   new connection, and exits with 0.
3. The client sends the undone payment again, which applies. Then the delayed bytes arrive.
4. Another resend must not apply.
The control delivers the bytes before step 3.
"""

import time

from regression.backup.backup_helpers import Archive, call_checked, create_router, mark_time
from regression.backup.delaying_proxy import PROXY_PORT, DelayingProxy
from regression.scenario import IS_CONTROL, Cluster, SetupError, run_main


TARGET_PORT = 7000


PAYMENT = ["IDEMPOTENT", "{player}:payment", "DECRBY", "{player}:gold", 10]


def main():
    with Cluster(1, "--set", "log.lease_duration=2s") as cluster, Archive(cluster) as archive:
        router = create_router(cluster)
        call_checked(router, "SET", "{player}:gold", 100)
        restore_time = mark_time()
        call_checked(router, *PAYMENT)
        archive.run_backup_once()
        proxy = DelayingProxy(TARGET_PORT, b"TOKENDEL")
        address = f"127.0.0.1:{PROXY_PORT}"
        result = archive.repair(address, restore_time, "--hash-tag", "player", check=False)
        if not proxy.has_delayed.is_set():
            raise SetupError(f"the proxy saw no TOKENDEL: {result.stderr.strip()[-200:]}")
        if result.returncode != 0:
            return True, f"the restore failed with exit status {result.returncode}"
        if IS_CONTROL:
            proxy.may_deliver.set()
            time.sleep(1)
        first_reply = call_checked(router, *PAYMENT)
        proxy.may_deliver.set()
        time.sleep(1)
        second_reply = call_checked(router, *PAYMENT)
    return (
        first_reply == second_reply == 90,
        f"expected 90 for both sends of one payment; got {first_reply} and {second_reply}",
    )


run_main(main)
