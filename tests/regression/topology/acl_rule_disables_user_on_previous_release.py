"""Before finalization the new release writes only what 0.2 can read, so any node can go back.

1. Create the user "game" on 0.2, and upgrade every node without finalizing.
2. Run `ACL SETUSER game -monitor`, which names a command that 0.2 lacks. A refusal is right. The
   control uses `-keys`.
3. Restart data-a1 with 0.2. The user must still be able to authenticate there and write.
"""

from regression.topology.deployment import EXECUTABLE, PREVIOUS_EXECUTABLE, Deployment
from regression.scenario import IS_CONTROL, Connection, run_main


def main():
    with Deployment(1, executable=PREVIOUS_EXECUTABLE) as cluster:
        assert (
            Connection(cluster.address).call(
                "ACL", "SETUSER", "game", "on", ">secret", "~*", "+@all"
            )
            == "OK"
        )
        for name in [f"{role}-{site}1" for site in "abc" for role in ("log", "data")]:
            cluster.restart_node(name, EXECUTABLE)
        change_reply = Connection(cluster.address).call(
            "ACL", "SETUSER", "game", "-keys" if IS_CONTROL else "-monitor"
        )
        cluster.restart_node("data-a1", PREVIOUS_EXECUTABLE)
        cluster.run_command("failover", "--shard", 0, "--to", "data-a1")
        connection = Connection(cluster.address)
        replies = [
            connection.call("AUTH", "game", "secret"),
            connection.call("SET", "key", "value"),
        ]
        return (
            replies == ["OK", "OK"],
            (
                f"ACL SETUSER got {change_reply!r}; expected AUTH and SET to get OK on 0.2, got "
                f"{replies}; status lists {len(cluster.get_cluster_status()['problems'])} problems"
            ),
        )


run_main(main)
