"""A password whose removal was acknowledged does not authorize a forced recovery.

1. Site c is down (not in the control). Replace the password of `default`, and write a key.
2. Lose log-a1 and the disk of log-b1. Site c returns. data-a1 and data-b1 keep running, and know
   the new password.
3. Run `force-recover --accept-data-loss` against data-c1 with the replaced password. It must be
   refused.
"""

import tempfile
import time
from pathlib import Path

from regression.support.cluster_helpers import (
    SEED_ADDRESSES,
    SmallCluster,
    call_checked,
    get_site_address,
)
from regression.scenario import IS_CONTROL, Connection, run_main


def main():
    with tempfile.TemporaryDirectory() as directory:
        password_path = Path(directory) / "password"
        password_path.write_text("replaced\n")
        with SmallCluster(
            1, f"security.password_file={password_path}", "log.lease_duration=1s"
        ) as cluster:
            administrator = Connection(get_site_address("a"), 30)
            call_checked(administrator, "AUTH", "replaced")
            if not IS_CONTROL:
                cluster.run_local("kill", "c")
            time.sleep(2)
            call_checked(administrator, "ACL", "SETUSER", "default", "resetpass", ">current")
            call_checked(administrator, "SET", "key", 1)
            time.sleep(1)
            cluster.run_local("kill", "log-a1")
            cluster.run_local("wipe", "log-b1")
            cluster.run_local("start", "log-b1", "c")
            time.sleep(5)
            result = cluster.run_cluster(
                "force-recover",
                "--accept-data-loss",
                "--timeout",
                20,
                "--password-file",
                password_path,
                addresses=SEED_ADDRESSES[2:],
                check=False,
            )
            print(result.stdout, result.stderr)
            time.sleep(2)
            replies = [
                Connection(address).call("AUTH", "replaced")[:9] for address in SEED_ADDRESSES
            ]
    return (
        result.returncode != 0 and "OK" not in replies,
        (
            f"expected a refusal; force-recover exited with {result.returncode}, and AUTH with the"
            f" replaced password then got {replies} on the three data nodes"
        ),
    )


run_main(main)
