"""FLUSHALL on a connection that predates a resharding fails, or leaves no key in a new shard.

1. Two clients connect to the only shard, on its direct address and on a site address.
2. A resharding to two shards starts. The delay between sites makes its first freeze easy to hit.
3. Both send FLUSHALL during that freeze, or in the control after it.
4. Both must get an error, or no key may remain.
"""

import select
import subprocess

from harness import encode_command
from regression.scenario import (
    EXECUTABLE,
    IS_CONTROL,
    Connection,
    ErrorReply,
    HealthyCluster,
    SetupError,
    run_main,
    wait_until,
)

KEY_COUNT = 2000
SITE_DELAY_MS = 40
SITE_ADDRESS = "127.0.0.1:7375"


def count_keys(cluster):
    counts = [Connection(cluster.get_primary(i)["address"]).call("DBSIZE") for i in (0, 1)]
    return all(isinstance(count, int) for count in counts) and counts


def wait_for_freeze(probe, reshard):
    """Returns once a command without keys waits on `probe`, or the resharding has ended."""
    wait_until(lambda: len(probe.call("CLUSTER", "SLOTS")) > 1, 60, "a new shard in the topology")
    while True:
        probe.send("SCRIPT", "EXISTS", "0" * 40)
        is_waiting = not select.select([probe.socket], [], [], 3 * SITE_DELAY_MS / 1000)[0]
        if is_waiting or reshard.poll() is not None:
            return
        probe.receive()


def main():
    options = ["--site-delay-ms", SITE_DELAY_MS, "--set", "log.lease_duration=2s"]
    with HealthyCluster(1, "--workers", 1, *options, "--set", "log.read_mode=lease") as cluster:
        address = cluster.get_primary()["address"]
        clients = [Connection(address, 30), Connection(SITE_ADDRESS, 30)]
        probe = Connection(address, 30)
        clients[0].socket.sendall(b"".join(encode_command("SET", i, i) for i in range(KEY_COUNT)))
        if [clients[0].receive() for _ in range(KEY_COUNT)].count("OK") < KEY_COUNT / 2:
            raise SetupError("most SETs failed")
        reshard = subprocess.Popen(
            [EXECUTABLE, "cluster", "reshard", "--address", cluster.address, "--shards", "2"],
            stdout=subprocess.DEVNULL,
        )
        wait_for_freeze(probe, reshard)
        if IS_CONTROL:
            probe.receive()
        for client in clients:
            client.send("FLUSHALL")
        replies = [client.receive() for client in clients]
        reshard.wait(120)
        key_count = sum(wait_until(lambda: count_keys(cluster), 30, "DBSIZE"))
        is_refused = all(isinstance(reply, ErrorReply) for reply in replies)
        return is_refused or key_count == 0, (
            f"FLUSHALL returned {replies!r}; {key_count} of {KEY_COUNT} keys remain"
        )


run_main(main)
