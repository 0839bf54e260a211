"""Defines what only releases from 0.2.0 on store: record groups, and entries that skip
the journal.
"""

from harness import LocalCluster

RELEASES_WITHOUT_LARGE_VALUES = ("0.1.0", "0.1.1")
MEMBERS = [f"{index:06}".ljust(200, "m") for index in range(30_000)]
MEMBERS_PER_COMMAND = 1000
LARGE_STRING = "value" * 200_000


def write_large_values(cluster: LocalCluster) -> None:
    with cluster.create_client() as client:
        for start in range(0, len(MEMBERS), MEMBERS_PER_COMMAND):
            client.execute("SADD", "{large}:set", *MEMBERS[start : start + MEMBERS_PER_COMMAND])
        client.execute("ZUNIONSTORE", "{large}:union", 1, "{large}:set")
        client.execute("COPY", "{large}:union", "{large}:copy")
        client.execute("ZREMRANGEBYRANK", "{large}:union", 0, -11)
        client.execute("SET", "{large}:string", LARGE_STRING)


def check_large_values(cluster: LocalCluster) -> None:
    with cluster.create_client() as client:
        assert client.execute("ZRANGE", "{large}:copy", 0, -1) == MEMBERS
        assert client.execute("ZRANGE", "{large}:union", 0, -1) == MEMBERS[-10:]
        assert client.execute("GET", "{large}:string") == LARGE_STRING
