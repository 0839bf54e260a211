"""A live migration loses nothing, whatever the offset of the source's wall clock.

1. KeelKV's clocks are 1 h behind that of Valkey. In the control, they agree.
2. On Valkey, a hash field expires, the hash is copied, and HINCRBY creates that field in the copy.
3. The import must have that field without a deadline. A copied hash whose fields expire later
   must not cause a reload.
4. The cutover must fail for either sign of the offset, unless the operator accepts it.
"""

import os
import struct
import tempfile
import time
from pathlib import Path

from regression.migration.sources import Scenario
from regression.scenario import EXECUTABLE, IS_CONTROL, run_main, wait_until

OFFSET_S = 0 if IS_CONTROL else 3600
NODE_NAMES = [f"{role}-{site}1" for role in ("data", "log") for site in "abc"]


def set_clock_offset(directory, offset_s):
    for name in NODE_NAMES:
        with open(os.open(Path(directory, name), os.O_WRONLY | os.O_CREAT), "wb") as file:
            file.write(struct.pack("qq", 2 * offset_s * 10**9, 0))


def run_steps(scenario, clock_directory):
    source, target = scenario.start_server(), scenario.target
    live_import = scenario.start_import(source)
    live_import.wait_until_following()
    source.call("HSETEX", "{1}lasting", "EX", 600, "FIELDS", 1, "boost", 7)
    source.call("COPY", "{1}lasting", "{1}second")
    wait_until(lambda: target.call("EXISTS", "{1}second") == 1, 60, "the first copy")
    if "reloading" in live_import.read_log():
        return False, f"expected no reload; got {live_import.read_log()}"

    source.call("DEBUG", "SET-ACTIVE-EXPIRE", 0)
    source.call("HSET", "{1}items", "gold", 100, "boost", 7)
    source.call("HPEXPIRE", "{1}items", 100, "FIELDS", 1, "boost")
    time.sleep(0.2)
    source.call("COPY", "{1}items", "{1}copy")
    source.call("HINCRBY", "{1}copy", "boost", 1)
    source.call("SET", "{1}marker", 1)
    wait_until(lambda: target.call("EXISTS", "{1}marker") == 1, 60, "the second copy")
    live_import.wait_until_following()
    actual = target.call("HGET", "{1}copy", "boost")
    if actual != "1":
        return False, f"expected the source's value '1'; got {actual!r}"

    for direction in [] if IS_CONTROL else ["ahead of", "behind"]:
        result = scenario.run_migration("cutover", source)
        if result.returncode == 0 or f"s {direction} KeelKV's" not in result.stderr:
            return False, f"expected a refusal of a clock {direction} KeelKV's; got {result}"
        set_clock_offset(clock_directory, OFFSET_S)
        wait_until(lambda: int(target.call("TIME")[0]) > time.time() + 60, 60, "the clock step")
    options = [] if IS_CONTROL else ["--allow-clock-difference"]
    result = scenario.run_migration("cutover", source, options=options)
    return result.returncode == 0, f"expected the cutover to succeed; got {result.stderr}"


def main():
    with tempfile.TemporaryDirectory() as clock_directory:
        set_clock_offset(clock_directory, -OFFSET_S)
        os.environ.update(
            LD_PRELOAD=str(EXECUTABLE.parent / "libclock_shim.so"),
            KEELKV_CLOCK_DIRECTORY=clock_directory,
        )
        with Scenario() as scenario:
            del os.environ["LD_PRELOAD"]
            return run_steps(scenario, clock_directory)


run_main(main)
