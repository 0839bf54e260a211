"""Over TLS, a worker encrypts a whole large reply in one step, and all its other clients wait.

1. The client ports use TLS (the trigger). Store a string of 400 MB.
2. One client sends GET for it. Another reads a small key for 4 s. There is no fault.
3. Expected: nothing waits for a large read, so no small read takes 250 ms.
"""

import time

from regression.scenario import run_main
from regression.support.large_strings import run_cluster_with_large_string


def main():
    with run_cluster_with_large_string(400_000_000) as (_, connect):
        large_reader, small_reader = connect(), connect()
        small_reader.call("SET", "small", "value")
        time.sleep(10)
        large_reader.send("GET", "large")
        max_latency_s, deadline = 0, time.monotonic() + 4
        while (start_time := time.monotonic()) < deadline:
            small_reader.call("GET", "small")
            max_latency_s = max(max_latency_s, time.monotonic() - start_time)
            time.sleep(0.002)
        return (
            max_latency_s < 0.25,
            f"expected small reads below 250 ms, the slowest took {1000 * max_latency_s:.0f} ms",
        )


run_main(main)
