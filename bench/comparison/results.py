"""Defines the measured values, and the Markdown table that compares them with the targets."""

import json
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from statistics import median
from typing import Any, Literal


class Results:
    """Holds one value per repetition for each metric and server."""

    def __init__(self) -> None:
        self.values: dict[str, dict[str, list[Any]]] = defaultdict(dict)

    def add_value(self, metric: str, server: str, value: Any) -> None:
        self.values[metric].setdefault(server, []).append(value)
        if not isinstance(value, list):
            print(f"{metric}, {server}: {format_number(value)}", flush=True)

    def get_values(self, metric: str, server: str) -> list[Any]:
        return self.values.get(metric, {}).get(server, [])

    def save(self, path: Path) -> None:
        path.write_text(json.dumps(self.values) + "\n")

    def load(self, path: Path) -> None:
        self.values.update(json.loads(path.read_text()))


@dataclass(frozen=True)
class Target:
    """KeelKV's median must be at least or at most `factor` * the reference's median + `offset`."""

    metric: str
    reference: str | None = None
    direction: Literal[">=", "<="] | None = None
    factor: float = 0
    offset: float = 0

    def describe_limit(self) -> str:
        terms = [f"{self.factor:g} x {self.reference}"] if self.factor else []
        terms += [format_number(self.offset)] if self.offset or not terms else []
        return f"{self.direction} {' + '.join(terms)}".replace(" 1 x ", " ")

    def is_met(self, value: float, reference_value: float) -> bool:
        limit = self.factor * reference_value + self.offset
        return value >= limit if self.direction == ">=" else value <= limit


def format_number(value: float) -> str:
    return f"{float(f'{value:.3g}'):,.10g}"


def format_values(values: list[float]) -> str:
    if len(set(map(format_number, values))) == 1:
        return format_number(values[0])
    low, high = format_number(min(values)), format_number(max(values))
    return f"{format_number(median(values))} ({low} to {high})"


def format_row(target: Target, results: Results) -> str:
    values = results.get_values(target.metric, "KeelKV")
    references = results.get_values(target.metric, target.reference or "")
    cells = [target.metric, format_values(values)]
    cells.append(f"{target.reference}: {format_values(references)}" if references else "")
    if target.direction and (references or not target.factor):
        is_met = target.is_met(median(values), median(references or [0]))
        cells += [target.describe_limit(), "met" if is_met else "**missed**"]
    else:
        cells += ["", ""]
    return f"| {' | '.join(cells)} |"


def format_table(targets: list[Target], results: Results) -> str:
    lines = [
        "| Measure | KeelKV: median (range) | Reference | Target | Result |",
        "|---" * 5 + "|",
    ]
    measured = [target for target in targets if results.get_values(target.metric, "KeelKV")]
    return "\n".join([*lines, *(format_row(target, results) for target in measured)]) + "\n"
