"""Measures KeelKV and Valkey alternately, and writes results.json, table.md and two plots."""

import argparse
from pathlib import Path

from comparison import game_cluster, recovery, single_shard, variations
from comparison.experiment import Settings
from comparison.plots import draw_plots
from comparison.results import Results, format_table
from comparison.servers import SERVER_CORES
from harness import REPOSITORY_ROOT

EXPERIMENTS = (
    game_cluster.EXPERIMENTS
    | single_shard.EXPERIMENTS
    | recovery.EXPERIMENTS
    | variations.EXPERIMENTS
)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bench/compare", description=__doc__)
    parser.add_argument("--only", nargs="+", choices=EXPERIMENTS, default=list(EXPERIMENTS))
    parser.add_argument("--repeats", type=int, default=3, help="repetitions; 0 only redraws")
    parser.add_argument("--seconds", type=int, default=5, help="length of each measurement")
    parser.add_argument("--scale", type=float, default=1, help="factor on data sizes and the peak")
    # The log nodes and the relay need the other server cores.
    worker_count = max(1, len(SERVER_CORES) // 4)
    parser.add_argument(
        "--workers",
        type=int,
        default=worker_count,
        help="per node, for peak, silent-site and handover",
    )
    parser.add_argument(
        "--set",
        action="append",
        default=[],
        metavar="KEY=VALUE",
        help="a KeelKV setting, for peak, silent-site, handover and snapshot",
    )
    parser.add_argument(
        "--pin-threads",
        action="store_true",
        help="a core for each event loop, for peak, silent-site and handover",
    )
    parser.add_argument("--keelkv-only", action="store_true", help="skip the reference servers")
    parser.add_argument("--append", action="store_true", help="add to the existing results.json")
    parser.add_argument("--output", type=Path, default=REPOSITORY_ROOT / "build" / "comparison")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    cluster_settings = dict(setting.partition("=")[::2] for setting in arguments.set)
    settings = Settings(
        arguments.seconds,
        arguments.scale,
        arguments.workers,
        cluster_settings,
        arguments.pin_threads,
    )
    arguments.output.mkdir(parents=True, exist_ok=True)
    results_path = arguments.output / "results.json"
    results = Results()
    if arguments.append or arguments.repeats == 0:
        results.load(results_path)
    for experiment in (EXPERIMENTS[name] for name in arguments.only):
        references = [] if arguments.keelkv_only else experiment.references
        for server_name in ["KeelKV", *references] * arguments.repeats:
            experiment.run_trial(server_name, settings, results)
            results.save(results_path)
    targets = [target for experiment in EXPERIMENTS.values() for target in experiment.targets]
    table = format_table(targets, results)
    (arguments.output / "table.md").write_text(table)
    draw_plots(results, arguments.output)
    print(f"\n{table}\nThe results are in {arguments.output}.")


if __name__ == "__main__":
    main()
