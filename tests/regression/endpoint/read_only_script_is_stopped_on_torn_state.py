"""A read-only script across shards does not loop on a state that never existed.

Two keys form a chain, which a writer reverses with MSET. The script follows the chain to its end.
Only a part of an MSET would give it a cycle. In the control, the same script runs with EVAL.
A stopped script has blocked its shard for a second.
"""

import itertools
import threading
from pathlib import Path

from regression.scenario import IS_CONTROL, run_main
from regression.support.cluster_helpers import SmallCluster, call_checked
from regression.support.cross_shard import connect_to_endpoint, find_tag

CALL_COUNT = 300
SCRIPT = """
local key = KEYS[1]
while key ~= 'end' do key = redis.call('GET', key) end
return 1
"""


def main():
    with SmallCluster(3) as cluster:
        writer, reader = connect_to_endpoint(cluster), connect_to_endpoint(cluster)
        keys = [find_tag(cluster, index) for index in range(2)]
        call_checked(writer, "MSET", keys[0], keys[1], keys[1], "end")
        stop_event = threading.Event()

        def reverse_chain():
            # The first key of a request is its home, so the two clients have different homes.
            for values in itertools.cycle([("end", keys[0]), (keys[1], "end")]):
                if stop_event.wait(0.06):
                    return
                writer.call("MSET", keys[1], values[1], keys[0], values[0])

        thread = threading.Thread(target=reverse_chain)
        thread.start()
        try:
            for _ in range(CALL_COUNT):
                call_checked(reader, "EVAL" if IS_CONTROL else "EVAL_RO", SCRIPT, 2, *keys)
        finally:
            stop_event.set()
            thread.join()
        output = "".join(path.read_text() for path in Path(cluster.directory).glob("output/*.log"))
    stop_count = output.count("was stopped and undone")
    return stop_count == 0, f"{stop_count} of {CALL_COUNT} calls ran until script_timeout"


run_main(main)
