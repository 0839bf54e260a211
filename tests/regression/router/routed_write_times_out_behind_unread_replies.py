"""Through a router, a write gets UNAVAILABLE on a healthy cluster because its client reads late.

1. A client of a router for standalone endpoints pipelines 300 pairs: a GET of 100 kB, and an INCR
   on another shard.
2. It reads nothing for 5 s, which is below the documented 10 s. The control reads at once.
3. It then reads all replies. Each INCR must have succeeded, as it does on the endpoint itself.
"""

import time

from regression.scenario import IS_CONTROL, Cluster, Connection, ErrorReply, SetupError, run_main

KNOWN_ISSUE = "routed write times out behind unread replies"
IS_SOAK = True
PAIR_COUNT = 300
VALUE_BYTES = 100_000
READ_DELAY_S = 5
# They are in the last and the first of three shards.
VALUE_KEY, COUNTER_KEY = "{a}value", "{b}counter"


def main():
    with Cluster(3, "--workers", 1, "--routers", "standalone") as cluster:
        cluster.wait_until_healthy()
        client = Connection(cluster.get_status()["routers"][0]["address"], timeout_s=30)
        replies = [
            client.call("SET", VALUE_KEY, "x" * VALUE_BYTES),
            client.call("SET", COUNTER_KEY, 0),
        ]
        if replies != ["OK", "OK"]:
            raise SetupError(f"the initial writes got {replies}")

        for _ in range(PAIR_COUNT):
            client.send("GET", VALUE_KEY)
            client.send("INCR", COUNTER_KEY)
        if not IS_CONTROL:
            time.sleep(READ_DELAY_S)
        errors = [
            reply
            for _ in range(2 * PAIR_COUNT)
            if isinstance(reply := client.receive(), ErrorReply)
        ]
        counter = client.call("GET", COUNTER_KEY)
        return (
            not errors and counter == str(PAIR_COUNT),
            (
                f"expected no error and a counter of {PAIR_COUNT}, got {len(errors)} errors and"
                f" {counter}: {errors[:1]}"
            ),
        )


run_main(main)
