"""A request with a token applies once, also if it is resent during a whole restore.

1. A script with a token in one slot adds 100 to a key in another slot, unless that key is missing.
2. A resharding puts the token and the key on different shards, and the cluster is archived.
3. The archive is restored into a new cluster. Meanwhile the client resends the request until it
   succeeds. The control resends it only after the restore.
4. The key must have the value 1100.
"""

import subprocess

from regression.backup.backup_helpers import Archive, call_checked, create_router
from regression.scenario import (
    EXECUTABLE,
    IS_CONTROL,
    Cluster,
    ErrorReply,
    SetupError,
    run_keelkv,
    run_main,
)

KEY = "{b}gold"
SCRIPT = f"""
if redis.call('EXISTS', '{KEY}') == 0 then return redis.error_reply('ERR no account') end
return redis.call('INCRBY', '{KEY}', 100)
"""
REQUEST = ("IDEMPOTENT", "{a}payment", "EVAL", SCRIPT, 0)


def main():
    with Cluster(1, "--workers", 1) as source, Archive(source) as archive, Cluster(
        1, "--workers", 1, base_port=9000
    ) as target:
        router = create_router(source)
        call_checked(router, "SET", KEY, 1000)
        call_checked(router, *REQUEST)
        run_keelkv("cluster", "reshard", "--address", source.address, "--shards", 2)
        archive.run_backup_once()
        router = create_router(target)
        restore = subprocess.Popen([EXECUTABLE, *archive.make_restore_arguments(target.address)])
        while not IS_CONTROL and restore.poll() is None:
            if not isinstance(router.call(*REQUEST), ErrorReply):
                break
        if restore.wait(120):
            raise SetupError(f"restore exited with status {restore.returncode}")
        reply, value = router.call(*REQUEST), router.call("GET", KEY)
    return value == "1100", f"expected 1100; got {value!r}, and the last resend got {reply!r}"


run_main(main)
