"""Log nodes that were retired as documented are not needed for a later election.

1. Remove log-a2, log-b2 and log-c2 with `remove-node`, stop them (the trigger), and delete them
   from the configuration file.
2. Write 100 keys. Reboot the other log nodes, and lose the disk of one member. The data nodes keep
   running.
3. Start those log nodes. Expected: every key reads back within 40 s.
"""

import re
from pathlib import Path

from regression.scenario import IS_CONTROL, run_main
from regression.log.log_faults import LOG_NODES, LogCluster


RETIRED_NODES = ("log-a2", "log-b2", "log-c2")


def main():
    with LogCluster(1, "--log-nodes", 2) as cluster:
        for name in RETIRED_NODES:
            cluster.run_cluster("remove-node", "--name", name)
        cluster.wait_until_healthy()
        if not IS_CONTROL:
            cluster.run_local("kill", "--reboot", *RETIRED_NODES)
            path = Path(cluster.directory) / "keelkv.toml"
            sections = re.split(r"(?m)^(?=\[)", path.read_text())
            path.write_text(
                "".join(
                    section
                    for section in sections
                    if not any(name in section for name in RETIRED_NODES)
                )
            )
        keys = cluster.write_keys("key", 100)
        cluster.wait_until_replicated()
        cluster.run_local("kill", "--reboot", *LOG_NODES)
        cluster.run_local("wipe", "log-c1")
        cluster.run_local("start", *LOG_NODES)
        missing_count = cluster.count_missing_keys(keys, deadline_s=40)
        print(cluster.get_status()["problems"])
        return missing_count == 0, f"expected 100 readable keys within 40 s, got {missing_count!r}"


run_main(main)
