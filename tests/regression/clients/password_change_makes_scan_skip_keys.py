"""SCAN and HSCAN return each element that exists throughout, or an error, also across a failover.

1. Store 4,000 keys with one hash tag, and a hash of 4,000 fields. Give `default` a second password.
2. Write the new password to `password_file` (not in the control), and do a rolling restart of the
   data nodes.
3. Before the primary's turn, a client of another site's address reads half of a SCAN and of an
   HSCAN.
4. The primary stops gracefully. The client finishes both scans on the same connection.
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


ELEMENT_COUNT = 4000


class Scan:
    def __init__(self, connection, command, stride):
        self.connection, self.command, self.stride = connection, command, stride
        self.cursor, self.names, self.has_ended, self.error = "0", [], False, None

    def read_pages(self, min_name_count):
        while not self.has_ended and len(self.names) < min_name_count:
            reply = self.connection.call(
                *self.command, self.cursor, "MATCH", "*member:*", "COUNT", 100
            )
            if isinstance(reply, ErrorReply):
                self.has_ended, self.error = True, reply
                return
            self.cursor, self.has_ended = reply[0], reply[0] == "0"
            self.names += reply[1][:: self.stride]

    def get_missing_count(self):
        return 0 if self.error else ELEMENT_COUNT - len(set(self.names))


def main():
    with tempfile.TemporaryDirectory() as directory:
        password_path = Path(directory) / "password"
        password_path.write_text("old-password\n")
        with SmallCluster(
            1, f"security.password_file={password_path}", "log.lease_duration=1s"
        ) as cluster:
            primary = cluster.get_primary()
            writer = Connection(primary["address"], 20)
            call_checked(writer, "AUTH", "old-password")
            run_pipeline(
                writer, [("SET", f"{{guild}}:member:{index}", 1) for index in range(ELEMENT_COUNT)]
            )
            run_pipeline(
                writer, [("HSET", "scores", f"member:{index}", 1) for index in range(ELEMENT_COUNT)]
            )
            call_checked(writer, "ACL", "SETUSER", "default", ">new-password")
            if not IS_CONTROL:
                password_path.write_text("new-password\n")
            replica_names = [name for name in DATA_NODES if name != primary["node"]]
            for name in replica_names:
                cluster.restart_node(name)
            connection = Connection(get_site_address(get_site(replica_names[0])), 20)
            call_checked(connection, "AUTH", "new-password")
            scans = [Scan(connection, ["SCAN"], 1), Scan(connection, ["HSCAN", "scores"], 2)]
            for scan in scans:
                scan.read_pages(ELEMENT_COUNT // 2)
            cluster.stop_node(primary["node"])
            for scan in scans:
                scan.read_pages(10 * ELEMENT_COUNT)
    return not any(
        scan.get_missing_count() for scan in scans
    ), f"expected {ELEMENT_COUNT} names or an error; " + "; ".join(
        f"{scan.command[0]} missed {scan.get_missing_count()}, repeated"
        f" {len(scan.names) - len(set(scan.names))}, error {scan.error}"
        for scan in scans
    )


run_main(main)
