"""An export holds every key of its --slots, or fails.

1. A cluster with 2,000 keys in the slots 10000-14000 is resharded from one shard to two.
2. Site c is cut off once the new shard exists, and the resharding finishes without it.
3. `keelkv export --slots 10000-14000` is given the address of data-c1.
4. It must export 2,000 keys, or fail.
The control heals the network before the export.
"""

import binascii
import itertools
import subprocess
import tempfile
import time

from regression.backup.backup_helpers import run_pipeline
from regression.scenario import (
    EXECUTABLE,
    IS_CONTROL,
    Cluster,
    Connection,
    SetupError,
    run_keelkv,
    run_main,
    wait_until,
)


FIRST_SLOT, LAST_SLOT, KEY_COUNT = 10000, 14000, 2000


def main():
    names = (f"key:{index}" for index in itertools.count())
    names = (
        name
        for name in names
        if FIRST_SLOT <= binascii.crc_hqx(name.encode(), 0) % 16384 <= LAST_SLOT
    )
    with Cluster(1) as cluster, tempfile.TemporaryDirectory() as output_directory:
        run_pipeline(
            cluster.address, [("SET", name, 1) for name in itertools.islice(names, KEY_COUNT)]
        )
        seed_address = cluster.get_nodes(name="data-c1")[0]["address"]
        seed = Connection(seed_address)
        reshard = subprocess.Popen(
            [EXECUTABLE, "cluster", "reshard", "--address", cluster.address, "--shards", "2"],
            stdout=subprocess.DEVNULL,
        )
        wait_until(lambda: len(seed.call("CLUSTER", "SLOTS")) > 1, 30, "the new shard")
        cluster.run_local("isolate", "c")
        if reshard.wait(100) != 0:
            raise SetupError("the resharding failed")
        if IS_CONTROL:
            cluster.run_local("heal")
            cluster.wait_until_healthy()
        time.sleep(2)
        result = run_keelkv(
            "export",
            "--address",
            seed_address,
            "--slots",
            f"{FIRST_SLOT}-{LAST_SLOT}",
            f"{output_directory}/dump.rdb",
            check=False,
        )
    return (
        result.returncode != 0 or result.stdout.startswith(f"Exported {KEY_COUNT} keys"),
        (
            f"expected {KEY_COUNT} keys or a failure; got exit status {result.returncode}: "
            f"{result.stdout.split(' to ')[0]}{result.stderr.strip()[-150:]}"
        ),
    )


run_main(main)
