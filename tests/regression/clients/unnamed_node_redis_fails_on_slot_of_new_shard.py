"""A resharding without any fault must fail no request of node-redis with `disableClientInfo`.

1. Start a resharding to two shards. A loop of DBSIZE delays the first move.
2. Once the topology lists the new shard with one slot, node-redis increments a key of that slot.
   In the control, it sends its library name.
"""

import itertools
import json
import subprocess

from regression.clients.stock_clients import CLIENTS_DIRECTORY
from regression.support.cluster_helpers import get_site_address
from regression.scenario import IS_CONTROL, Connection, run_main
from regression.topology.deployment import Deployment, get_slot

KNOWN_ISSUE = "the server recognizes node-redis only by its library name"
IS_RACE_DEPENDENT = True
LISTED_SLOT = 16384 - 512
PROGRAM = """
import {createCluster} from 'redis';
const client = createCluster(
    {rootNodes: [{url: `redis://${process.argv[1]}`}], defaults: JSON.parse(process.argv[2])});
await client.connect();
console.log(await client.incr(process.argv[3]).catch((error) => error.message));
client.destroy();
"""


def main():
    key = next(name for name in map(str, itertools.count()) if get_slot(name) == LISTED_SLOT)
    defaults = json.dumps({"disableClientInfo": not IS_CONTROL})
    with Deployment(1, "--set", "log.lease_duration=1s") as cluster:
        cluster.wait_until_healthy()
        reader = Connection(get_site_address("a"), 20)
        reader.call("KEELKV", "RESHARD", 2)
        while len(reader.call("CLUSTER", "SLOTS")) == 1:
            reader.call("DBSIZE")
        client = subprocess.Popen(
            ["node", "--input-type=module", "-e", PROGRAM, cluster.address, defaults, key],
            cwd=CLIENTS_DIRECTORY,
            stdout=subprocess.PIPE,
            text=True,
        )
        while client.poll() is None:
            reader.call("DBSIZE")
        result = client.stdout.read().strip()
    return result == "1", f"expected 1; INCR got {result!r}"


run_main(main)
