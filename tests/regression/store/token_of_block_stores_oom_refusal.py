"""An error that changed nothing leaves the token unused, and OOM means that memory is short.

1. Lower maxmemory below the used memory.
2. Send MULTI, IDEMPOTENT, an EVAL that adds 100 gold, and EXEC. It gets OOM, and nothing changes.
3. Restore maxmemory, and send the same block again.
4. The gold must be 100.
The control's block has INCRBY instead of the script.
"""

from regression.scenario import IS_CONTROL, Cluster, Connection, SetupError, run_main, wait_until
from regression.store.store_helpers import call_checked, call_pipeline


PAYMENT = (
    ("INCRBY", "{p}gold", 100)
    if IS_CONTROL
    else ("EVAL", "return redis.call('INCRBY', KEYS[1], 100)", 1, "{p}gold")
)
BLOCK = [("MULTI",), ("IDEMPOTENT", "{p}payment"), PAYMENT, ("EXEC",)]


def main():
    with Cluster(1, "--workers", 2) as cluster:
        primary = Connection(cluster.get_primary()["address"])
        call_checked(primary, "CONFIG", "SET", "maxmemory", 1)
        wait_until(
            lambda: primary.call("SET", "probe", 1).startswith("OOM"), 10, "the memory limit"
        )
        first_replies = call_pipeline(primary, BLOCK)
        if "OOM" not in str(first_replies) or primary.call("GET", "{p}gold") is not None:
            raise SetupError(f"expected OOM and no change, got {first_replies}")
        call_checked(primary, "CONFIG", "SET", "maxmemory", 0)
        wait_until(lambda: primary.call("SET", "probe", 1) == "OK", 10, "free memory")
        reply = call_pipeline(primary, BLOCK)[-1]
        gold = primary.call("GET", "{p}gold")
        return (
            gold == "100",
            f"expected 100 gold after the resend, got {gold!r}; EXEC replied {reply!r}",
        )


run_main(main)
