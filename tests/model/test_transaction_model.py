"""Runs the randomized model of transactions across shards, with and without its deliberate bugs."""

import re
import subprocess
from pathlib import Path

import pytest

from harness.paths import BUILD_DIRECTORY

SOURCE_DIRECTORY = Path(__file__).with_name("transactions")
PAGE_PATH = Path(__file__).resolve().parents[2] / "spec" / "transactions.md"
BUGS = sorted(
    {
        bug
        for path in SOURCE_DIRECTORY.glob("*.cc")
        for bug in re.findall(r'has_bug\(\s*"(\w+)"', path.read_text())
    }
)
# The search for a rare bug begins near a seed that exposes it. An outdated entry only costs time.
FIRST_SEEDS = {
    "decision_reply_before_commit": 3800,
    "moved_receipt_counts_as_seen": 43_300,
    "prepare_overtakes_waiter": 17_800,
    "reader_expires_shared_key": 12_400,
    "ring_ignores_move": 14_800,
    "watch_ignores_lock": 9900,
}


def run_model(*arguments):
    command = [BUILD_DIRECTORY / "transaction_model", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True)


@pytest.mark.parametrize("seed_count", [10_000, pytest.param(300_000, marks=pytest.mark.soak)])
def test_transactions_are_strictly_serializable_and_end(seed_count):
    result = run_model(0, seed_count)
    assert result.returncode == 0, result.stdout
    for event in ("duplicate locks", "moved decisions", "probes", "replies from tokens"):
        assert event in result.stdout


@pytest.mark.parametrize("bug", BUGS)
def test_deliberate_bug_violates_a_property(bug):
    assert run_model(FIRST_SEEDS.get(bug, 0), 200_000, bug).stdout.startswith("violation in seed")


def test_page_has_a_rule_for_each_bug():
    assert sorted(re.findall(r"`([a-z]+_[a-z_]+)`", PAGE_PATH.read_text())) == BUGS
