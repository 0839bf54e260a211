"""SCAN and HSCAN return each element that exists throughout, or an error, also across a failover.

1. Store 4,000 keys with one hash tag, and a hash of 4,000 fields, in a cluster without a password.
2. Add a `password_file`, and restart the replicas' nodes. The control has the password all along.
3. A client of a replica's site address reads half of a SCAN and of an HSCAN.
4. The primary stops gracefully. The client finishes both scans on the same connection.
5. Two new scans must return every name.
"""

import tempfile
from pathlib import Path

from regression.support.cluster_helpers import (
    DATA_NODES,
    SmallCluster,
    call_checked,
    get_site,
    get_site_address,
    run_pipeline,
)
from regression.scenario import IS_CONTROL, Connection, ErrorReply, run_main

NAMES = {f"{{guild}}:member:{index}" for index in range(4000)}
COMMANDS = (("SCAN",), ("HSCAN", "scores"))


def read_page(connection, command, cursor, count):
    return connection.call(*command, cursor, "MATCH", "*member:*", "COUNT", count)


def main():
    with tempfile.TemporaryDirectory() as directory:
        password_path = Path(directory) / "password"
        password_path.write_text("password\n")
        settings = [f"security.password_file={password_path}"] if IS_CONTROL else []
        with SmallCluster(1, "log.lease_duration=1s", *settings) as cluster:
            primary = cluster.get_primary()
            writer = Connection(get_site_address("a"), 20)
            writer.call("AUTH", "password")
            run_pipeline(writer, [("SET", name, 1) for name in NAMES])
            run_pipeline(writer, [("HSET", "scores", name, 1) for name in NAMES])
            writer.close()
            if not IS_CONTROL:
                with cluster.configuration_path.open("a") as file:
                    file.write(f'\n[security]\npassword_file = "{password_path}"\n')
            replica_names = [name for name in DATA_NODES if name != primary["node"]]
            for name in replica_names:
                cluster.restart_node(name)
            connection = Connection(get_site_address(get_site(replica_names[0])), 20)
            call_checked(connection, "AUTH", "password")
            pages = [read_page(connection, command, 0, len(NAMES) // 2) for command in COMMANDS]
            cluster.stop_node(primary["node"])
            for command, (cursor, names) in zip(COMMANDS, pages):
                page = read_page(connection, command, cursor, 2 * len(NAMES))
                if not isinstance(page, ErrorReply) and (missing := NAMES - {*names, *page[1]}):
                    return False, f"{command[0]} missed {len(missing)} names without an error"
                cursor, names = read_page(connection, command, 0, len(NAMES) // 2)
                page = read_page(connection, command, cursor, 2 * len(NAMES))
                if isinstance(page, ErrorReply) or NAMES - {*names, *page[1]}:
                    return False, f"a new {command[0]} was incomplete: {str(page)[:100]}"
    return True, "each scan was complete or got an error"


run_main(main)
