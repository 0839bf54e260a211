"""No MOVED can answer a command without keys, and a client must still find the new primary."""

import subprocess
from pathlib import Path

from harness.client_sites import get_site_addresses
from harness.peers import CLIENT_PYTHON, HAS_CURRENT_PEERS

CLIENT_COMMAND = [CLIENT_PYTHON, Path(__file__).parent / "keyless_client.py"]


def test_redis_py_sends_keyless_commands_after_a_handover(start_cluster):
    cluster = start_cluster(shard_count=2)
    # redis-py 4.3 never updates the role of a node that it knows, so it needs a site address.
    address = cluster.address if HAS_CURRENT_PEERS else get_site_addresses(cluster, "a")[0]
    with subprocess.Popen(
        [*CLIENT_COMMAND, address], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as client:
        assert client.stdout.readline() == "connected\n"
        for shard_id in range(2):
            cluster.run_cluster("failover", "--shard", shard_id)
    assert client.returncode == 0
