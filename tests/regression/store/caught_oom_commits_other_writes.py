"""At the memory limit, a script that catches OOM hides no refusal from its request.

1. Lists have one job each. Lower maxmemory below the used memory, except in the control.
2. A transaction removes a job with LREM, and records it with a script that uses pcall. Another
   script catches OOM, removes its job and returns the error.
3. Each job must be in exactly one of its two lists.
4. A single script that catches OOM, deletes a list and returns no error must commit.
"""

from regression.scenario import IS_CONTROL, Connection, HealthyCluster, run_main, wait_until
from regression.store.store_helpers import call_checked, call_pipeline

PUSH = "local reply = redis.pcall('RPUSH', KEYS[2], 'job') "
SCRIPTS_BY_TAG = {
    "{caught}": PUSH + "return 1",
    "{slow}": PUSH + "for i = 1, 1e6 do end",
    "{reworded}": PUSH + "return redis.error_reply('ERR cannot record the job')",
    "{single}": PUSH + "redis.call('DEL', KEYS[1]) return reply",
}
SETTINGS = ["--set", "log.lease_duration=5s", "--set", "server.write_timeout=20s"]


def main():
    with HealthyCluster(1, "--workers", 1, *SETTINGS) as cluster:
        client, failures = Connection(cluster.get_primary()["address"], 30), {}
        for tag in (*SCRIPTS_BY_TAG, "{deleted}"):
            call_checked(client, "RPUSH", f"{tag}pending", "job")
        if not IS_CONTROL:
            call_checked(client, "CONFIG", "SET", "maxmemory", 1)
            wait_until(lambda: client.call("SET", "probe", 1).startswith("OOM"), 30, "the limit")
        for tag, script in SCRIPTS_BY_TAG.items():
            keys = [f"{tag}pending", f"{tag}done"]
            requests = [("EVAL", script, 2, *keys)]
            if tag != "{single}":
                requests = [("MULTI",), ("LREM", keys[0], 1, "job"), *requests, ("EXEC",)]
            reply = call_pipeline(client, requests)[-1]
            if call_checked(client, "EXISTS", *keys) != 1 or ("OOM" in str(reply)) == IS_CONTROL:
                failures[tag] = reply
        keys = ["{deleted}pending", "{deleted}done"]
        reply = client.call("EVAL", PUSH + "return redis.call('DEL', KEYS[1])", 2, *keys)
        if reply != 1 or call_checked(client, "EXISTS", keys[0]):
            return False, f"expected the script to delete its list; got {reply}"
    return not failures, f"expected each job in one list; the replies of the others: {failures}"


run_main(main)
