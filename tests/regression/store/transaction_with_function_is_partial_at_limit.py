"""At the memory limit, a transaction with a function or script applies as a whole or not at all.

1. A list has one job. Lower maxmemory below the used memory, except in the control.
2. A transaction removes the job with LREM, and records it with a function or a slow script.
3. The job must be in exactly one of the two lists.
"""

from regression.scenario import IS_CONTROL, Connection, HealthyCluster, run_main, wait_until
from regression.store.store_helpers import call_checked, call_pipeline

LIBRARY = """#!lua name=jobs
redis.register_function('record_job', function(keys)
  return redis.call('RPUSH', keys[1], 'job')
end)"""
CALLS_BY_TAG = {
    "{function}": ("FCALL", "record_job"),
    "{script}": ("EVAL", "for i = 1, 1e6 do end return redis.call('RPUSH', KEYS[1], 'job')"),
}
SETTINGS = ["--set", "log.lease_duration=5s", "--set", "server.write_timeout=20s"]


def main():
    with HealthyCluster(1, "--workers", 1, *SETTINGS) as cluster:
        client = Connection(cluster.get_primary()["address"], 30)
        call_checked(client, "FUNCTION", "LOAD", LIBRARY)
        for tag in CALLS_BY_TAG:
            call_checked(client, "RPUSH", f"{tag}pending", "job")
        if not IS_CONTROL:
            call_checked(client, "CONFIG", "SET", "maxmemory", 1)
            wait_until(lambda: client.call("SET", "probe", 1).startswith("OOM"), 30, "the limit")
        for tag, call in CALLS_BY_TAG.items():
            keys = [f"{tag}pending", f"{tag}done"]
            block = [("MULTI",), ("LREM", keys[0], 1, "job"), (*call, 1, keys[1]), ("EXEC",)]
            reply = call_pipeline(client, block)[-1]
            if call_checked(client, "EXISTS", *keys) != 1:
                return False, f"expected the job in one list; EXEC with {call[0]} got {reply}"
    return True, "each transaction was atomic"


run_main(main)
