"""Only lost writes are quarantined, and a returning member costs one reconfiguration.

1. With `log.lease_duration = "3s"`, increment a counter 100 times.
2. Kill site c, and restart the other data nodes, which serve with all writes in a far higher epoch.
3. Start site c after a reboot. The control starts it without a reboot.
4. No write was lost, so `status` must report no problem, and log-c1 must have no quarantine.
"""

from regression.scenario import (
    IS_CONTROL,
    Cluster,
    Router,
    SetupError,
    poll_until,
    run_main,
    wait_until,
)

IS_SOAK = True
INCREMENT_COUNT = 100


def are_members_voting(cluster):
    status = cluster.get_status()
    logs = [*status["shards"], status["cluster"]] if status["cluster"] else []
    return logs and all(
        member["health"] == "voting" for log in logs for member in log["log_members"]
    )


def main():
    with Cluster(1, "--workers", 1, "--set", "log.lease_duration=3s") as cluster:
        router = Router(cluster.get_addresses())
        for _ in range(INCREMENT_COUNT):
            router.call("INCR", "counter")
        wait_until(
            lambda: len(
                {member["last_lsn"] for member in cluster.get_status()["shards"][0]["log_members"]}
            )
            == 1,
            20,
            "equal logs",
        )
        cluster.run_local("kill", "data-a1", "data-b1", "c")
        if not IS_CONTROL:
            cluster.run_local("kill", "--reboot", "c")
        cluster.run_local("start", "data-a1", "data-b1")
        if (
            reply := Router(router.addresses).call("INCR", "counter", deadline_s=40)
        ) != INCREMENT_COUNT + 1:
            raise SetupError(f"two sites answered INCR with {reply!r}")
        first_epoch = wait_until(
            lambda: cluster.get_primary() and cluster.get_status()["shards"][0]["epoch"],
            20,
            "a primary",
        )
        cluster.run_local("start", "c")
        wait_until(lambda: are_members_voting(cluster), 60, "three voting members")
        epoch_count = cluster.get_status()["shards"][0]["epoch"] - first_epoch
        poll_until(lambda: not cluster.get_status()["problems"], 10)
        problems = [
            problem["message"]
            for problem in cluster.get_status()["problems"]
            if "quarantine" in problem["message"]
        ]
        counter = Router(router.addresses).call("GET", "counter")
        return (
            not problems,
            (
                f"expected no quarantine, because the counter is {counter} of"
                f" {INCREMENT_COUNT + 1}; the return took {epoch_count} epochs, and status reports"
                f" {problems}"
            ),
        )


run_main(main)
