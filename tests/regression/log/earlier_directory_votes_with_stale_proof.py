"""A log node that returns to an earlier directory in the same boot does not vote with it.

1. Stop log-c1. Stop log-b1, copy its directory, and start it on the copy, as for a move to a new
   disk.
2. Write 100 keys, which log-a1 and log-b1 store. Kill site a, log-b1 and the data nodes.
3. Start log-b1 with its first configuration file (the trigger), and sites b and c. No shared memory
   is touched.
4. Expected: no key reads as missing, and all read back once site a returns.
"""

import shutil
from pathlib import Path

from regression.scenario import IS_CONTROL, ErrorReply, SetupError, run_main
from regression.log.log_faults import DATA_NODES, LogCluster


def main():
    with LogCluster() as cluster:
        cluster.write_keys("old", 10)
        cluster.wait_until_replicated()
        path, directory = Path(cluster.directory) / "keelkv.toml", cluster.get_log_directory(
            "log-b1"
        )
        first_text = path.read_text()
        lines = [
            line.replace("log-b1", "moved") if line.startswith("directory") else line
            for line in first_text.splitlines()
        ]
        if lines == first_text.splitlines():
            raise SetupError("keelkv.toml has no directory for log-b1")
        proof_paths = [cluster.find_proof_path("log-b1")]
        try:
            cluster.run_local("kill", "log-c1")
            cluster.wait_until_excluded("log-c1")
            cluster.run_local("kill", "log-b1")
            shutil.copytree(directory, directory.with_name("moved"))
            path.write_text("\n".join(lines))
            cluster.run_local("start", "log-b1")
            proof_paths.append(cluster.find_proof_path("log-b1"))
            keys = cluster.write_keys("new", 100)
            cluster.run_local("kill", "log-a1", "log-b1", *DATA_NODES)
            if not IS_CONTROL:
                path.write_text(first_text)
            cluster.run_local("start", "log-b1", check=False)
            cluster.run_local("start", "data-b1", "c")
            missing_count = cluster.count_missing_keys(keys, deadline_s=10)
            if isinstance(missing_count, ErrorReply):
                cluster.run_local("start", "a")
                missing_count = cluster.count_missing_keys(keys)
            cluster.print_output("log-b1", line_count=5)
        finally:
            for proof_path in proof_paths:
                proof_path.unlink(missing_ok=True)
        return (
            missing_count == 0,
            f"expected 0 of 100 acknowledged keys missing, got {missing_count!r}",
        )


run_main(main)
