"""Draws latency against load, and a failover over time. Each repetition is one line."""

from pathlib import Path
from typing import Any

from matplotlib.figure import Figure

from comparison.game_cluster import FAILOVER_TIMELINE, LOAD_CURVE
from comparison.results import Results

COLORS = {"KeelKV": "tab:blue", "Valkey": "tab:orange"}
LABELS = {"KeelKV": "KeelKV, durable in three sites", "Valkey": "Valkey, durability off"}


def draw_line(axes: Any, server: str, repetition: int, points: list[Any], **style: Any) -> None:
    label = LABELS[server] if repetition == 0 else None
    axes.plot(*zip(*points), color=COLORS[server], label=label, linewidth=1.2, **style)


def draw_load_curve(results: Results, path: Path) -> None:
    figure = Figure(figsize=(10, 4), layout="constrained")
    for axes, kind in zip(figure.subplots(1, 2, sharey=True), ("write", "read")):
        for server, curves in results.values[LOAD_CURVE].items():
            for repetition, steps in enumerate(curves):
                points = [(step["rate"] / 1e6, step[f"{kind}_p99_ms"]) for step in steps]
                draw_line(axes, server, repetition, points, marker=".")
        for index, floor_ms in enumerate(results.get_values("Write p99 at the peak (ms)", "floor")):
            label = "floor p99 + 1 ms" if index == 0 else None
            axes.axhline(floor_ms + 1, color="gray", linestyle=":", label=label)
        axes.set(yscale="log", xlabel="million operations/s", ylabel=f"{kind} p99 (ms)")
        axes.grid(alpha=0.3, which="both")
    figure.axes[0].legend()
    figure.suptitle("Game workload on 64 shards")
    figure.savefig(path)


def draw_failover(results: Results, path: Path) -> None:
    figure = Figure(figsize=(10, 4), layout="constrained")
    axes = figure.subplots()
    for server, timelines in results.values[FAILOVER_TIMELINE].items():
        for repetition, timeline in enumerate(timelines):
            draw_line(axes, server, repetition, [(time, rate / 1000) for time, rate in timeline])
    axes.set(xlabel="seconds after the fault", ylabel="thousand acknowledged writes/s")
    axes.set(xlim=(-1.5, 4), ylim=(0, None), title="A third of the primaries go silent")
    axes.grid(alpha=0.3)
    axes.legend()
    figure.savefig(path)


def draw_plots(results: Results, output_directory: Path) -> None:
    if LOAD_CURVE in results.values:
        draw_load_curve(results, output_directory / "latency-against-load.png")
    if FAILOVER_TIMELINE in results.values:
        draw_failover(results, output_directory / "failover.png")
