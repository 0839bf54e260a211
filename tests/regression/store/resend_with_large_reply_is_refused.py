"""The resend of a request across shards gets the stored reply of its token, whatever its size.

1. LPOP with a token of another shard takes 1,000 elements of 2 kB. Send it twice.
2. A script with a token copies a string of 2 MB to another shard. Send it twice.
   In the control, the elements and the string are 100 times smaller.
3. Expected: each resend gets the first reply.
"""

from regression.scenario import IS_CONTROL, run_main
from regression.support.cluster_helpers import SmallCluster, call_checked
from regression.support.cross_shard import connect_to_endpoint, find_tag

ELEMENT = "x" * (20 if IS_CONTROL else 2000)
COPY_SCRIPT = "return redis.call('COPY', KEYS[1], KEYS[2])"


def main():
    with SmallCluster(2) as cluster:
        client = connect_to_endpoint(cluster)
        tag, other_tag = find_tag(cluster, 0), find_tag(cluster, 1)
        call_checked(client, "RPUSH", tag + "queue", *[ELEMENT] * 1000)
        call_checked(client, "SET", tag + "value", ELEMENT * 1000)
        requests = {
            "pop": [other_tag + "pop", "LPOP", tag + "queue", 1000],
            "copy": [tag + "copy", "EVAL", COPY_SCRIPT, 2, tag + "value", other_tag + "value"],
        }
        wrong_replies = {}
        for name, request in requests.items():
            first_reply = call_checked(client, "IDEMPOTENT", *request)
            if (reply := client.call("IDEMPOTENT", *request)) != first_reply:
                wrong_replies[name] = str(reply)[:250]
    return not wrong_replies, f"expected the first replies; these resends differ: {wrong_replies}"


run_main(main)
