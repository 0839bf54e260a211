"""Keys that the source moves to a new primary vanish from KeelKV, and `detach` keeps that copy.

1. The import has copied a Valkey cluster. 1,000 keys have one hash tag. No client writes.
2. A new primary without slots joins, and MIGRATE moves 500 of those keys to it.
3. The source is lost. `migration detach` must refuse, or keep all 1,000 keys.
Control: the keys move to the other existing primary.
"""

import time

from regression.scenario import IS_CONTROL, SetupError, run_main, wait_until
from regression.migration.sources import Scenario, fill_server, get_key_slot, join_nodes

KEY_COUNT = 1000


def main():
    with Scenario() as scenario:
        owner, other = scenario.start_source_cluster(2)[0]
        added = scenario.start_cluster_node()
        join_nodes([owner, other, added])
        fill_server(owner, KEY_COUNT, prefix="{b}")
        scenario.start_import(owner).wait_until_following()
        receiver, slot = other if IS_CONTROL else added, get_key_slot("b")
        receiver.call("CLUSTER", "SETSLOT", slot, "IMPORTING", owner.call("CLUSTER", "MYID"))
        owner.call("CLUSTER", "SETSLOT", slot, "MIGRATING", receiver.call("CLUSTER", "MYID"))
        time.sleep(3)  # A new node reports CLUSTERDOWN for its first 2 s.
        wait_until(lambda: "cluster_state:ok" in added.call("CLUSTER", "INFO"), 30, "the new node")
        keys = [f"{{b}}:{index}" for index in range(KEY_COUNT // 2)]
        reply = owner.call("MIGRATE", "127.0.0.1", receiver.port, "", 0, 5000, "KEYS", *keys)
        if reply != "OK":
            raise SetupError(f"MIGRATE returned {reply}")
        time.sleep(2)
        for node in (owner, other, added):
            node.kill_process()
        detach = scenario.run_migration("detach")
        key_count = scenario.count_keys()
        return (
            detach.returncode != 0 or key_count == KEY_COUNT,
            (
                f"expected a refusal or {KEY_COUNT} keys; detach exited with {detach.returncode},"
                f" and KeelKV has {key_count}"
            ),
        )


run_main(main)
