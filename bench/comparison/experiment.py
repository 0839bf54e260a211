"""Defines what the experiments have in common."""

from collections.abc import Callable
from dataclasses import dataclass

from comparison.results import Results, Target


@dataclass(frozen=True)
class Settings:
    seconds: int
    # Multiplies data sizes and offered rates.
    scale: float
    worker_count: int
    cluster_settings: dict[str, str]
    should_pin_threads: bool

    def scale_count(self, count: int) -> int:
        return round(count * self.scale)


# Measures the named server once, and adds the values to the results.
Trial = Callable[[str, Settings, Results], None]


@dataclass(frozen=True)
class Experiment:
    run_trial: Trial
    # Each repetition measures KeelKV, then these.
    references: list[str]
    targets: list[Target]
