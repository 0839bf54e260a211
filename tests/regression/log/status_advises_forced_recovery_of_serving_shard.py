"""`status` reports "no primary" and advises `force-recover` for a shard that takes writes.

1. The primary is in site b, and only the route between sites a and b fails. The control leaves that
   out.
2. Writes through site a's endpoint succeed, by way of site c.
3. Between two such writes, run `cluster status --config`, which asks data-a1.
4. Within 30 s, it must stop saying that the shard needs a forced recovery.
"""

import json

from regression.scenario import (
    IS_CONTROL,
    Cluster,
    Connection,
    poll_until,
    run_keelkv,
    run_main,
    wait_until,
)

IS_SOAK = True


def main():
    with Cluster(1, "--set", "controller.spread_primaries=false") as cluster:
        cluster.wait_until_healthy()
        run_keelkv(
            "cluster", "failover", "--address", cluster.address, "--shard", 0, "--to", "data-b1"
        )
        connection = Connection(cluster.get_status()["sites"][0]["standalone_endpoints"][0], 30)

        def get_report():
            return json.loads(
                run_keelkv(
                    "cluster", "status", "--config", f"{cluster.directory}/keelkv.toml", "--json"
                ).stdout
            )

        def write_key():
            return connection.call("SET", "key", "value") == "OK"

        if not IS_CONTROL:
            cluster.run_local("isolate", "a", "--from", "b")
            wait_until(lambda: get_report()["problems"], 30, "a problem in the status")
            # The first reports can precede the end of the primary's entry in this node's view.
            poll_until(lambda: get_report()["shards"][0]["needs_forced_recovery"], 10)
        wait_until(write_key, 30, "a write through site a")
        findings = []

        def check_report():
            has_written, report = write_key(), get_report()
            if not (has_written and write_key()):
                return False
            shard = report["shards"][0]
            advice = [
                problem["advice"]
                for problem in report["problems"]
                if "force-recover" in problem["advice"]
            ]
            findings.append(
                (
                    shard["primary"] and shard["primary"]["node"],
                    shard["needs_forced_recovery"],
                    advice,
                )
            )
            return not shard["needs_forced_recovery"] and not advice

        is_correct = bool(poll_until(check_report, 30))
        primary, needs_recovery, advice = wait_until(
            lambda: findings, 1, "a report between two writes"
        )[-1]
    return (
        is_correct,
        (
            f"expected no advice to force a recovery while writes succeed; got primary={primary}, "
            f"needs_forced_recovery={needs_recovery}, advice={advice}"
        ),
    )


run_main(main)
