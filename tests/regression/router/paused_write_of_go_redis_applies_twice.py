"""Through a router, go-redis with default settings applies a write twice if CLIENT PAUSE holds it
for over 3 s.

1. The operator sends `CLIENT PAUSE 5000 WRITE`. In the control the pause lasts 1 s.
2. The cluster client of go-redis calls INCR once. After its read timeout of 3 s, it closes and
   sends it again.
3. The counter must be at most 1: the first connection closed before its request had started.
"""

import os
import subprocess
import tempfile
from pathlib import Path

from regression.scenario import IS_CONTROL, Cluster, Connection, poll_until, run_main
from regression.support.router_helpers import RouterProcess, call_checked, get_endpoint

IS_SOAK = True
PROGRAM = """
package main

import (
    "fmt"
    "os"

    "gopkg.in/redis.v5"
)

func main() {
    client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: os.Args[1:]})
    fmt.Println(client.Incr("counter").Result())
}
"""


def build_client(directory):
    (directory / "main.go").write_text(PROGRAM)
    environment = os.environ | {
        "GO111MODULE": "off",
        "GOPATH": "/usr/share/gocode",
        "GOCACHE": str(directory / "cache"),
    }
    subprocess.run(
        ["go", "build", "-o", "client", "main.go"], cwd=directory, env=environment, check=True
    )
    return directory / "client"


def main():
    with tempfile.TemporaryDirectory() as directory, Cluster(1, "--workers", 1) as cluster:
        client = build_client(Path(directory))
        cluster.wait_until_healthy()
        endpoints = [get_endpoint(cluster, f"data-{site}1") for site in "abc"]
        admin = Connection(endpoints[0], 30)
        with RouterProcess(endpoints) as router:
            call_checked(admin, "CLIENT", "PAUSE", 1000 if IS_CONTROL else 5000, "WRITE")
            result = subprocess.run(
                [client, router.address], capture_output=True, text=True, timeout=60
            ).stdout.strip()
            poll_until(lambda: int(call_checked(admin, "GET", "counter") or 0) > 1, 3)
            counter = int(call_checked(admin, "GET", "counter") or 0)
    return (
        counter <= 1,
        (
            f"expected the counter 1 after one call of Incr(); it is {counter}, and the call"
            f" returned {result!r}"
        ),
    )


run_main(main)
