"""Runs tests/tools/slot_checker, which checks the requests for several keys together."""

import json
import subprocess
import tempfile
from collections.abc import Sequence
from typing import Self

from harness import SITES, LocalCluster, compute_slot
from harness.client_sites import find_gateway
from harness.paths import BUILD_DIRECTORY

# Each of three equal shards owns one of them.
HASH_TAGS = ("a", "b", "c")
SPREAD_TAGS = [f"{{{tag}}}" for tag in "abcdefgh"]
CHECK_TIMEOUT_S = 300


class CheckerProcess:
    """Sends requests from its creation until `finish` is called."""

    def __init__(self, seed: int, addresses: Sequence[str], *options: object) -> None:
        command = [BUILD_DIRECTORY / "slot_checker", "--seed", seed, "--address", *addresses]
        self._report = tempfile.TemporaryFile("w+", errors="replace")
        self._process = subprocess.Popen(
            list(map(str, [*command, *options])),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=self._report,
        )

    def finish(self) -> dict[str, int]:
        """Asserts that the replies are linearizable. Returns the count of each outcome."""
        output, _ = self._process.communicate(timeout=CHECK_TIMEOUT_S)
        self._report.seek(0)
        assert self._process.returncode == 0, self._report.read()
        counts: dict[str, int] = json.loads(output)
        return counts

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._process.kill()
        self._process.wait()
        self._report.close()


class SlotChecker(CheckerProcess):
    """Uses every copy that `cluster` has now, and keys that share a slot."""

    def __init__(self, cluster: LocalCluster, seed: int, has_site_clients: bool = False) -> None:
        shards = cluster.wait_until_replicated()["shards"]
        copies = [copy for shard in shards for copy in [shard["primary"], *shard["replicas"]]]
        addresses = [copy["address"] for copy in copies]
        if has_site_clients:
            slots = [compute_slot(tag) for tag in HASH_TAGS]
            addresses += [find_gateway(cluster, site, slot) for site in SITES for slot in slots]
        super().__init__(seed, addresses, "--hash-tag", *HASH_TAGS)


class TransactionChecker(CheckerProcess):
    """Uses keys of several shards through `entry_kind`: an endpoint's kind, or "router".

    The routers must lead to the standalone endpoints.
    """

    def __init__(self, cluster: LocalCluster, seed: int, entry_kind: str) -> None:
        options = ["--hash-tag", f"{entry_kind}{seed}", "--spread-over", *SPREAD_TAGS]
        if entry_kind == "cluster":
            options.append("--slot-order")
        if cluster.has_clock_shim:
            options += ["--clock-tolerance-ms", str(10**11)]
        super().__init__(seed, cluster.get_entry_addresses(entry_kind), *options)
