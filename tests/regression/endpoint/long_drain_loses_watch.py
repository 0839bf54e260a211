"""A WATCH that is still open 10 s after the start of a drain is lost by ioredis.

1. ioredis, with the recommended `slotsRefreshInterval`, sends WATCH and GET to a cluster endpoint.
2. The endpoint's node is drained and keeps running. The watch stays open until the topology names
   another endpoint, or for 30 s.
3. Another client adds 50 to the key. ioredis then sends MULTI, SET and EXEC.
4. The transaction must fail, and the addition must stay. The control drains another node.
"""

import contextlib
import json
import subprocess

from harness.paths import REPOSITORY_ROOT
from regression.scenario import (
    IS_CONTROL,
    Cluster,
    Connection,
    SetupError,
    poll_until,
    run_keelkv,
    run_main,
)

KNOWN_ISSUE = "A watch that is open 10 s after the start of a drain is lost"
IS_SOAK = True
MAX_WATCH_DURATION_S = 30
CLIENT_SOURCE = """
const { once } = require("events");
const [host, port] = process.argv[1].split(":");
const client = new (require("ioredis").Cluster)([{ host, port }], { slotsRefreshInterval: 1000 });
client.on("error", () => {});
(async () => {
  await client.watch("gold");
  const gold = Number(await client.get("gold"));
  console.log("watching");
  await once(process.stdin, "data");
  for (let count = 0; count < 3; ++count) await once(client, "refresh");
  console.log(JSON.stringify(await client.multi().set("gold", gold - 10).exec().catch(String)));
  process.exit(0);
})();
"""


def names_successor(endpoint):
    with contextlib.closing(Connection(endpoint)) as connection:
        host, port = connection.call("CLUSTER", "SLOTS")[0][2][:2]
    return f"{host}:{port}" != endpoint


def main():
    with Cluster(1, "--workers", 1) as cluster:
        cluster.wait_until_healthy()
        endpoints = {
            site["name"]: site["cluster_endpoints"][0] for site in cluster.get_status()["sites"]
        }
        other_client = Connection(endpoints["a"], timeout_s=30)
        if (reply := other_client.call("SET", "gold", 100)) != "OK":
            raise SetupError(f"SET returned {reply!r}")
        with subprocess.Popen(
            ["node", "-e", CLIENT_SOURCE, endpoints["b"]],
            text=True,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            cwd=REPOSITORY_ROOT / "tests" / "clients",
        ) as client:
            try:
                if (line := client.stdout.readline()) != "watching\n":
                    raise SetupError(f"ioredis printed {line!r}")
                run_keelkv(
                    "cluster",
                    "drain",
                    "--address",
                    endpoints["a"],
                    "--node",
                    "data-c1" if IS_CONTROL else "data-b1",
                )
                poll_until(lambda: names_successor(endpoints["b"]), MAX_WATCH_DURATION_S)
                if (reply := other_client.call("INCRBY", "gold", 50)) != 150:
                    raise SetupError(f"INCRBY returned {reply!r}")
                result = json.loads(client.communicate("continue\n", timeout=60)[0])
            finally:
                client.kill()
        gold = other_client.call("GET", "gold")
    return (
        gold == "150",
        f"expected a failed EXEC and 150; EXEC returned {result}, and the value is {gold}",
    )


run_main(main)
