"""The restored cluster has the scripts.

1. An archive has a key and a script from SCRIPT LOAD.
2. Site a of the new cluster is cut off, and data-c1 becomes the primary. data-a1 guesses that
   data-b1 is.
3. `keelkv restore` is given the address of data-a1.
4. If it exits with 0, the primary must have the key and the script.
The control gives the address of data-b1.
"""

import time

from regression.backup.backup_helpers import Archive, call_checked, create_router
from regression.scenario import IS_CONTROL, Cluster, Connection, run_keelkv, run_main


def main():
    with Cluster(1) as cluster, Archive(cluster) as archive, Cluster(1, base_port=9000) as target:
        router = create_router(cluster)
        call_checked(router, "SET", "key", "value")
        sha = call_checked(router, "SCRIPT", "LOAD", "return redis.call('GET', KEYS[1])")
        archive.run_backup_once()
        addresses = {node["site"]: node["address"] for node in target.get_nodes(role="data")}
        target.run_local("isolate", "a")
        time.sleep(3)
        run_keelkv(
            "cluster", "failover", "--address", addresses["b"], "--shard", 0, "--to", "data-c1"
        )
        time.sleep(1)
        result = archive.restore(addresses["b" if IS_CONTROL else "a"], check=False)
        primary = Connection(addresses["c"])
        replies = [primary.call("GET", "key"), primary.call("EVALSHA", sha, 1, "key")]
    return (
        replies == ["value", "value"] or result.returncode != 0,
        f"expected the key and the script; got {replies} with exit status {result.returncode}",
    )


run_main(main)
