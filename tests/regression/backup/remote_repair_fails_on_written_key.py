"""A repair from a machine 20 ms away replaces a key that one client writes every 10 ms.

1. A leaderboard is archived, and then gets a wrong member.
2. One client increments a score at most 100 times a second. In the control, no client writes.
3. A repair of that key, through a proxy that delays requests by 20 ms, must remove the member.
"""

import threading
import time

from harness.recording_proxy import RecordingProxy
from regression.backup.backup_helpers import Archive, call_checked, create_router, mark_time
from regression.scenario import IS_CONTROL, HealthyCluster, run_main


class DelayingProxy(RecordingProxy):
    def forward_request(self, primary, data):
        time.sleep(0.02)
        primary.sendall(data)


def increment_score(router, should_stop):
    while not IS_CONTROL and not should_stop.wait(0.01):
        router.call("ZINCRBY", "leaderboard", 1, "ann")


def main():
    should_stop = threading.Event()
    with HealthyCluster(1, "--workers", 1) as cluster, Archive(cluster) as archive:
        router = create_router(cluster)
        call_checked(router, "ZADD", "leaderboard", 1, "ann")
        restore_time = mark_time()
        call_checked(router, "ZADD", "leaderboard", 1000000, "cheater")
        archive.run_backup_once()
        arguments = (create_router(cluster), should_stop)
        threading.Thread(target=increment_score, args=arguments, daemon=True).start()
        with DelayingProxy(cluster.get_primary()["address"]) as proxy:
            result = archive.repair(
                proxy.seed_addresses[0], restore_time, "--key", "leaderboard", check=False
            )
        should_stop.set()
        score = router.call("ZSCORE", "leaderboard", "cheater")
    return (
        result.returncode == 0 and score is None,
        f"expected exit status 0 and no score; got {result.returncode}, {score}: {result.stderr}",
    )


run_main(main)
