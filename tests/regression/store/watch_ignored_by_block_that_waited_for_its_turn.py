"""EXEC must abort if a watched key has changed, also when the block is a slow request that had to
wait for its turn.

1. Store a balance of 100, and 20 documents of 300 KB. Wait until they are compressed.
2. Client A watches the balance and reads it. While a slow script runs, it sends a block that
   subtracts 10 and appends to the documents.
3. Just after the script, client B adds 1000 to the balance, and deletes the documents (the
   trigger).
4. Expected: A's EXEC returns nil and the balance is 1100, or A ran first and it is 1090.
"""

import random
import time

from regression.scenario import IS_CONTROL, Cluster, Connection, run_main, wait_until


SLOW_SCRIPT = "local start = os.clock() while os.clock() - start < 0.8 do end return 1"
DOCUMENT_KEYS = [f"{{p}}document:{index}" for index in range(20)]


def count_compressed_keys(connection):
    return int(connection.call("INFO", "memory").split("compressed_keys:")[1].split()[0])


def main():
    with Cluster(
        1,
        "--workers",
        1,
        "--set",
        "log.journal_size=16MiB",
        "--set",
        "server.compress_after=1s",
        "--set",
        "log.lease_duration=2s",
    ) as cluster:
        client_a, client_b, script_client = (
            Connection(cluster.get_primary()["address"]) for _ in range(3)
        )
        for attempt in range(5):
            client_b.call("SET", "{p}balance", 100)
            for key in DOCUMENT_KEYS:
                client_b.call("SET", key, random.randbytes(150_000).hex())
            wait_until(
                lambda: count_compressed_keys(client_b) == len(DOCUMENT_KEYS), 60, "the compression"
            )
            client_a.call("WATCH", "{p}balance")
            balance = int(client_a.call("GET", "{p}balance"))
            client_a.call("MULTI")
            client_a.call("SET", "{p}balance", balance - 10)
            for key in DOCUMENT_KEYS:
                client_a.call("APPEND", key, "x")
            client_a.call("SETBIT", "{p}bitmap", 80_000_000, 1)
            client_a.call("BITCOUNT", "{p}bitmap")
            script_client.send("EVAL", SLOW_SCRIPT, 0)
            time.sleep(0.2)
            client_a.send("EXEC")
            script_client.receive()
            time.sleep(0.02)
            client_b.send("INCRBY", "{p}balance", 1000)
            client_b.send("EXISTS" if IS_CONTROL else "DEL", *DOCUMENT_KEYS)
            deposit_reply, _ = client_b.receive(), client_b.receive()
            exec_reply = client_a.receive()
            final_balance = int(client_b.call("GET", "{p}balance"))
            description = (
                f"attempt {attempt}: INCRBY returned {deposit_reply}, EXEC returned"
                f" {str(exec_reply)[:30]}, expected a balance of 1100 or 1090, got {final_balance}"
            )
            print(description)
            if final_balance not in (1090, 1100):
                return False, description
        return True, description


run_main(main)
