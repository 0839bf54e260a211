"""A stream keeps the state of its idempotent producers on its way from Redis 8 to KeelKV and back.

1. A producer adds an entry with IDMP on Redis 8, whose file is imported.
2. The import must name the stream, and KeelKV must refuse the producer's resend.
3. Redis 8 loads an export. The resend must add no second entry there.
Control: Redis loads its own file.
"""

from regression.migration.sources import REDIS_8, Scenario
from regression.scenario import IS_CONTROL, ErrorReply, SetupError, run_keelkv, run_main

KNOWN_ISSUE = "KeelKV does not store the IDMP state of a stream"

RESEND = ("XADD", "events", "IDMP", "producer", "message-1", "*", "field", "value")


def main():
    with Scenario() as scenario:
        redis = scenario.start_server("stream-idmp-duration 3600", executable=REDIS_8)
        path = redis.directory / "dump.rdb"
        redis.call(*RESEND)
        redis.call("SAVE")
        redis.kill_process()
        messages = run_keelkv("import", "--address", scenario.cluster.address, path).stderr
        reply = scenario.target.call(*RESEND)
        if '"events" loses its IDMP state' not in messages or not isinstance(reply, ErrorReply):
            raise SetupError(f"the import printed {messages!r}, and the resend got {reply!r}")
        if not IS_CONTROL:
            path.unlink()
            run_keelkv("export", "--address", scenario.cluster.address, "--format", "redis", path)
        redis.start_process()
        redis.call(*RESEND)
        entry_count = redis.call("XLEN", "events")
        return entry_count == 1, f"expected 1 entry after the resend; got {entry_count}"


run_main(main)
