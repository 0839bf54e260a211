"""Generates the load that fault tests run: a recorded history beside the game workload."""

import os
from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from harness import ENDPOINT_KINDS, BenchProcess, LocalCluster, wait_until
from harness.transactions import wait_until_transactions_end
from history.linearizability import check_history
from history.operations import Operation, save_history
from history.recorder import Recorder, summarize_history
from history.registers import DEFAULT_TYPE_NAMES
from history.slot_checker import TransactionChecker

GAME_OPTIONS = {"players": 2000, "rate": 6000, "connections": 24, "pipeline": 16, "threads": 1}
# Longer than any test, which ends the benchmark with a signal.
GAME_DURATION_S = 100_000
PROGRESS_WRITE_COUNT = 100
MAX_REPORTED_VIOLATIONS = 3


class CheckedLoad:
    """Runs from `start` until `finish`. `game_options` override options of `keelkv bench`.

    With `has_site_clients`, clients of all three site addresses share the keys with direct ones.
    With `has_endpoint_clients`, so do clients of every endpoint, and a part of the game uses the
    cluster endpoints. With `has_transaction_clients`, each kind of endpoint also gets the clients
    of a TransactionChecker.
    """

    def __init__(
        self,
        cluster: LocalCluster,
        has_site_clients: bool = False,
        type_names: Sequence[str] = DEFAULT_TYPE_NAMES,
        has_endpoint_clients: bool = False,
        has_transaction_clients: bool = False,
        **game_options: Any,
    ) -> None:
        self.cluster = cluster
        sites = cluster.get_status().get("sites", []) if has_site_clients else []
        seeds = {site["name"]: site["client_addresses"] for site in sites}
        kinds = ENDPOINT_KINDS if has_endpoint_clients else ()
        self.endpoints = [address for kind in kinds for address in cluster.get_endpoints(kind)]
        self.recorder = Recorder(
            cluster.seed_addresses,
            type_names=type_names,
            site_seed_addresses=list(seeds.values()),
            endpoint_addresses=self.endpoints,
        )
        if self.endpoints:
            seeds["endpoints"] = cluster.get_endpoints("cluster")
        if seeds:
            seeds["direct"] = cluster.seed_addresses
            game_options["client_site"] = [
                f"{site}={address}" for site in seeds for address in seeds[site]
            ]
        self._cleanup = ExitStack()
        self._transaction_checkers = [
            self._cleanup.enter_context(TransactionChecker(cluster, os.getpid(), kind))
            for kind in (ENDPOINT_KINDS if has_transaction_clients else ())
            if cluster.get_endpoints(kind)
        ]
        self.game_report: Any = None
        self._game = BenchProcess(
            cluster.seed_addresses,
            **{"duration": GAME_DURATION_S, "warmup": 0, "report_interval": 0.2, **GAME_OPTIONS}
            | game_options,
        )

    def start(self) -> None:
        self.recorder.start()
        self._game.wait_until_measuring()
        self.wait_for_progress()

    def wait_for_progress(self) -> None:
        """Waits until the primary of every shard has acknowledged further writes."""
        counts = self.recorder.acknowledged_write_counts
        start_counts = counts.copy()

        def has_progressed() -> bool:
            primaries = [shard["primary"] for shard in self.cluster.get_status()["shards"]]
            addresses = [primary and primary["address"] for primary in primaries]
            return bool(addresses) and all(
                counts[address] >= start_counts[address] + PROGRESS_WRITE_COUNT
                for address in addresses
            )

        wait_until(has_progressed, "every shard acknowledges writes", interval_s=0.1)

    def finish(self) -> list[Operation]:
        """Asserts that the cluster is whole again and broke no promise. Returns the history."""
        self.wait_for_progress()
        self.cluster.wait_until_healthy()
        operations = self.recorder.finish()
        violations = check_history(operations)
        if violations:
            path = Path(self.cluster.directory, "history.jsonl")
            save_history(operations, path)
            details = "\n".join(map(str, violations[:MAX_REPORTED_VIOLATIONS]))
            raise AssertionError(f"{len(violations)} keys in {path} have violations:\n{details}")
        self.game_report = self._game.finish()
        for checker in self._transaction_checkers:
            checker.finish()
        if self._transaction_checkers:
            wait_until_transactions_end(self.cluster)
        stopped = [node["name"] for node in self.cluster.get_status()["nodes"] if not node["pid"]]
        assert not stopped, f"{stopped} exited"
        return operations

    def count_checked_operations(self) -> int:
        count = sum(summarize_history(self.recorder.operations).values())
        if self.game_report:
            for phase in [*self.game_report["measurements"], self.game_report["audit"]]:
                count += phase["read"]["count"] + phase["write"]["count"]
        return count

    def close(self) -> None:
        self._cleanup.close()
        self._game.close()
        self.recorder.abort()
