"""Runs tests/tools/slot_checker, which checks the keys of a slot together."""

import json
import subprocess
import tempfile

from harness import SITES, LocalCluster, compute_slot
from harness.client_sites import find_gateway
from harness.paths import BUILD_DIRECTORY

# Each of three equal shards owns one of them.
HASH_TAGS = ("a", "b", "c")
CHECK_TIMEOUT_S = 300


class SlotChecker:
    """Sends requests to every copy that `cluster` has now, until `finish` is called."""

    def __init__(self, cluster: LocalCluster, seed: int, has_site_clients: bool = False) -> None:
        shards = cluster.wait_until_replicated()["shards"]
        copies = [copy for shard in shards for copy in [shard["primary"], *shard["replicas"]]]
        addresses = [copy["address"] for copy in copies]
        if has_site_clients:
            slots = [compute_slot(tag) for tag in HASH_TAGS]
            addresses += [find_gateway(cluster, site, slot) for site in SITES for slot in slots]
        command = [
            *(str(BUILD_DIRECTORY / "slot_checker"), "--seed", str(seed)),
            *("--address", *addresses, "--hash-tag", *HASH_TAGS),
        ]
        self._report = tempfile.TemporaryFile("w+", errors="replace")
        self._process = subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=self._report
        )

    def finish(self) -> dict[str, int]:
        """Asserts that the replies are linearizable. Returns the count of each outcome."""
        output, _ = self._process.communicate(timeout=CHECK_TIMEOUT_S)
        self._report.seek(0)
        assert self._process.returncode == 0, self._report.read()
        counts: dict[str, int] = json.loads(output)
        return counts

    def __enter__(self) -> "SlotChecker":
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._process.kill()
        self._process.wait()
        self._report.close()
