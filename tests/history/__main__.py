"""Records a history against a running cluster and checks it, or checks a saved history."""

import argparse
import json
import sys
import time
from pathlib import Path

from history.linearizability import check_history
from history.operations import Operation, load_history, save_history
from history.recorder import DEFAULT_CLOCK_ERROR_MS, Recorder, summarize_history
from history.registers import DEFAULT_TYPE_NAMES, REGISTER_TYPES

MAX_PRINTED_VIOLATIONS = 10


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m history", description=__doc__)
    subcommands = parser.add_subparsers(dest="subcommand", required=True)
    record = subcommands.add_parser("record", help="record a history, then check it")
    record.add_argument("--address", nargs="+", required=True, metavar="HOST:PORT")
    record.add_argument("--duration", type=int, default=30, metavar="SECONDS")
    record.add_argument("--clients", type=int, default=12)
    record.add_argument("--keys", type=int, default=27, help="keys in use at one time")
    record.add_argument("--types", nargs="+", choices=REGISTER_TYPES, default=DEFAULT_TYPE_NAMES)
    record.add_argument("--password", help="password of the default user")
    record.add_argument(
        "--clock-error-ms",
        type=int,
        default=DEFAULT_CLOCK_ERROR_MS,
        help="how early or late a key may expire, because the data nodes' clocks differ",
    )
    record.add_argument("--output", type=Path, help="file for the history, as JSON lines")
    check = subcommands.add_parser("check", help="check a saved history")
    check.add_argument("file", type=Path)
    return parser.parse_args()


def record_history(arguments: argparse.Namespace) -> list[Operation]:
    setup_commands = [("AUTH", arguments.password)] if arguments.password else []
    recorder = Recorder(
        arguments.address,
        arguments.clients,
        arguments.keys,
        arguments.types,
        setup_commands,
        arguments.clock_error_ms,
    )
    recorder.start()
    try:
        for second in range(1, arguments.duration + 1):
            time.sleep(1)
            write_count = recorder.acknowledged_write_counts.total()
            print(f"{second} s: {write_count} writes acknowledged", file=sys.stderr)
        return recorder.finish()
    finally:
        if arguments.output:
            save_history(recorder.operations, arguments.output)


def main() -> int:
    arguments = parse_arguments()
    is_recording = arguments.subcommand == "record"
    operations = record_history(arguments) if is_recording else load_history(arguments.file)
    violations = check_history(operations)
    for violation in violations[:MAX_PRINTED_VIOLATIONS]:
        print(violation)
    print(json.dumps({**summarize_history(operations), "violations": len(violations)}))
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
