"""The keyspace events of a script must have the order of its commands, on every shard.

A script deletes a key outside its home and creates it again, and then a block does the same. The
control has both keys in one slot.
"""

from regression.scenario import IS_CONTROL, Connection, HealthyCluster, run_main
from regression.support.endpoint_helpers import (
    CLUSTER_OPTIONS,
    call_checked,
    find_tag,
    get_endpoint,
)

SCRIPT = "redis.call('GET', KEYS[1]) redis.call('DEL', KEYS[2]) redis.call('SET', KEYS[2], 2)"
EXPECTED_EVENTS = ["del", "new", "set"] * 2


def main():
    home_key = find_tag(0, 5000) + "home"
    key = (find_tag(0, 5000) if IS_CONTROL else find_tag(12000, 16000)) + "key"
    with HealthyCluster(3, *CLUSTER_OPTIONS) as cluster:
        address = get_endpoint(cluster, "a", "standalone")
        writer, subscriber = Connection(address), Connection(address)
        call_checked(writer, "SET", key, 1)
        call_checked(writer, "CONFIG", "SET", "notify-keyspace-events", "KAn")
        call_checked(subscriber, "SUBSCRIBE", f"__keyspace@0__:{key}")
        call_checked(writer, "EVAL", SCRIPT, 2, home_key, key)
        for command in [["MULTI"], ["SET", home_key, 1], ["DEL", key], ["SET", key, 3], ["EXEC"]]:
            call_checked(writer, *command)
        events = [subscriber.receive()[2] for _ in EXPECTED_EVENTS]
    return events == EXPECTED_EVENTS, f"the events are {events}, expected {EXPECTED_EVENTS}"


if __name__ == "__main__":
    run_main(main)
