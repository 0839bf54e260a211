"""monitoring.md: a request through a site address appears in the SLOWLOG of the primary's direct
port.

Its entry lacks the name of CLIENT SETNAME if the gateway is not the primary. The control uses the
direct port.
"""

from regression.scenario import IS_CONTROL, Cluster, Connection, SetupError, run_main

CLIENT_NAME = "shop-service"


def main():
    with Cluster(1, "--workers", 1, "--set", "cluster.pin_threads=false") as cluster:
        cluster.wait_until_healthy()
        status = cluster.get_status()
        primary = status["shards"][0]["primary"]
        primary_site = next(
            node["site"] for node in status["nodes"] if node["name"] == primary["node"]
        )
        site_address = next(
            site["client_address"] for site in status["sites"] if site["name"] != primary_site
        )
        administrator = Connection(primary["address"])
        if (reply := administrator.call("CONFIG", "SET", "slowlog-log-slower-than", 0)) != "OK":
            raise SetupError(f"CONFIG SET returned {reply!r}")
        client = Connection(primary["address"] if IS_CONTROL else site_address)
        replies = [client.call("CLIENT", "SETNAME", CLIENT_NAME), client.call("SET", "marker", 1)]
        if replies != ["OK", "OK"]:
            raise SetupError(f"CLIENT SETNAME and SET returned {replies!r}")
        entries = [
            entry for entry in administrator.call("SLOWLOG", "GET", 128) if "marker" in entry[3]
        ]
        if not entries:
            raise SetupError("SLOWLOG GET has no entry for the key marker")
        return (
            entries[0][5] == CLIENT_NAME,
            f"the entry has the client name {entries[0][5]!r}, expected {CLIENT_NAME!r}",
        )


run_main(main)
