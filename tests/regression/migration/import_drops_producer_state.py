"""The state of a stream's idempotent producers is dropped only with the operator's consent.

1. A producer adds an entry with IDMP on Redis 8.
2. A running import, a new one, a file import and RESTORE must each fail, and store no stream. So
   must an import whose source replicates a RESTORE of that stream, or an XIDMPRECORD.
3. With --drop-producer-state, the import must name the stream, and KeelKV must refuse the resend.
4. A file whose producer state has expired needs no option.
"""

from harness import Connection
from regression.migration.sources import REDIS_8, Scenario
from regression.scenario import ErrorReply, poll_until, run_keelkv, run_main

RESEND = ("XADD", "events", "IDMP", "producer", "message-1", "*", "field", "value")
CAUSE = "has IDMP producer state"


def is_refused(live_import):
    poll_until(lambda: not live_import.is_running(), 30)
    return live_import.process.poll() == 1 and f'"events" {CAUSE}' in live_import.read_log()


def run_checks(scenario):
    """Yields a description of each check, and whether it holds."""
    redis = scenario.start_server("stream-idmp-duration 3600", executable=REDIS_8)

    def import_file(*options):
        path = redis.directory / "dump.rdb"
        return run_keelkv(
            "import", "--address", scenario.cluster.address, *options, path, check=False
        )

    live_import = scenario.start_import(redis)
    live_import.wait_until_following()
    redis.call(*RESEND)
    yield "an import stops at XADD with IDMP", is_refused(live_import)
    yield "an import refuses the snapshot", is_refused(scenario.start_import(redis))
    with Connection(redis.address, decode=False) as connection:
        payload = connection.execute("DUMP", "events")
    redis.call("DEL", "events")
    live_import = scenario.start_import(redis)
    live_import.wait_until_following()
    redis.call("RESTORE", "events", 0, payload)
    yield "an import stops at a replicated RESTORE", is_refused(live_import)
    redis.call("DEL", "events")
    live_import = scenario.start_import(redis)
    live_import.wait_until_following()
    entry_id = redis.call("XADD", "events", "*", "field", "value")
    redis.call("XIDMPRECORD", "events", "producer", "message-1", entry_id)
    yield "an import stops at XIDMPRECORD", is_refused(live_import)
    yield "the migration ends", scenario.run_migration("abort").returncode == 0

    redis.call("SAVE")
    result = import_file()
    yield "a file import fails", result.returncode == 1 and CAUSE in result.stderr
    yield "RESTORE fails", CAUSE in scenario.target.call("RESTORE", "events", 0, payload)
    yield "nothing is stored", scenario.count_keys() == 0

    result = import_file("--drop-producer-state")
    yield "the option gives a warning", '"events" loses its IDMP state' in result.stderr
    yield "the resend is refused", isinstance(scenario.target.call(*RESEND), ErrorReply)
    yield "the entry is imported", scenario.target.call("XLEN", "events") == 1

    redis.call("XCFGSET", "events", "IDMP-DURATION", 1)
    redis.call(*RESEND)
    redis.call("SAVE")
    yield "expired state is accepted", poll_until(
        lambda: not import_file("--replace").returncode, 30
    )


def main():
    with Scenario() as scenario:
        for description, holds in run_checks(scenario):
            if not holds:
                return False, f"expected that {description}"
    return True, "no producer state was dropped without consent"


run_main(main)
