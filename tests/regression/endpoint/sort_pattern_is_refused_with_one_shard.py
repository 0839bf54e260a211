"""The standalone endpoint of a one-shard cluster refuses SORT with patterns "in Cluster mode".

1. With one shard, a command may use keys of several slots. MSET does.
2. `SORT players BY rating:* GET name:*` must then work too, as on one Redis without cluster mode.
The control gives all keys one hash tag.
"""

from regression.scenario import IS_CONTROL, Cluster, Connection, SetupError, run_main

KNOWN_ISSUE = "sort pattern is refused with one shard"
IS_SOAK = True
TAG = "{tag}" if IS_CONTROL else ""


def main():
    with Cluster(1) as cluster:
        connection = Connection(cluster.get_status()["sites"][0]["standalone_endpoints"][0], 30)
        replies = [
            connection.call("RPUSH", f"{TAG}players", 1, 2),
            connection.call(
                "MSET",
                f"{TAG}rating:1",
                20,
                f"{TAG}rating:2",
                10,
                f"{TAG}name:1",
                "ada",
                f"{TAG}name:2",
                "bob",
            ),
        ]
        if replies != [2, "OK"]:
            raise SetupError(f"RPUSH and MSET returned {replies!r}")
        reply = connection.call(
            "SORT", f"{TAG}players", "BY", f"{TAG}rating:*", "GET", f"{TAG}name:*"
        )
    return reply == ["bob", "ada"], f"expected ['bob', 'ada'], got {reply!r}"


run_main(main)
