"""A script that loops until an undeclared key exists ends at once if that key exists.

The key is on another shard than the script's declared key. In the control, it is on the same.
"""

from regression.scenario import IS_CONTROL, run_main
from regression.support.cluster_helpers import SmallCluster, call_checked
from regression.support.cross_shard import connect_to_endpoint, find_tag

KNOWN_ISSUE = "A script can catch the error that ends its run with a guessed undeclared key"
SCRIPT = """
redis.call('EXISTS', KEYS[2])
while redis.pcall('EXISTS', ARGV[1]) ~= 1 do end
return 1
"""


def main():
    with SmallCluster(3) as cluster:
        client = connect_to_endpoint(cluster)
        tags = [find_tag(cluster, index) for index in range(3)]
        key = tags[0 if IS_CONTROL else 2] + "flag"
        call_checked(client, "SET", key, 1)
        reply = client.call("EVAL", SCRIPT, 2, tags[0], tags[0 if IS_CONTROL else 1], key)
    return reply == 1, f"expected 1, got {reply!r}"


run_main(main)
