"""No MOVED can answer a command without keys, and a client must still find the new primary."""

import subprocess
from pathlib import Path

from harness.paths import TOOLS_DIRECTORY

CLIENT_COMMAND = [TOOLS_DIRECTORY / "bin" / "python", Path(__file__).parent / "keyless_client.py"]


def test_redis_py_sends_keyless_commands_after_a_handover(start_cluster, require_conda_tools):
    cluster = start_cluster(shard_count=2)
    with subprocess.Popen(
        [*CLIENT_COMMAND, cluster.address], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as client:
        assert client.stdout.readline() == "connected\n"
        for shard_id in range(2):
            cluster.run_cluster("failover", "--shard", shard_id)
    assert client.returncode == 0
