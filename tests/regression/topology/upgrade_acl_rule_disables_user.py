"""Before finalization the new release must store only users that 0.3.0 can read.

1. Create the user "operator" on 0.3.0, and upgrade every node without finalizing.
2. Run `ACL SETUSER operator +tokenset`, which a restore needs. A refusal is right. The control uses
   `+tokendel`.
3. Restart data-a1 with 0.3.0. The user must still be able to authenticate there.
"""

from harness.paths import RELEASED_KEELKV
from regression.topology.deployment import Deployment
from regression.scenario import EXECUTABLE, IS_CONTROL, Connection, run_main


PREVIOUS_EXECUTABLE = RELEASED_KEELKV["0.3.0"]


def main():
    with Deployment(1, executable=PREVIOUS_EXECUTABLE) as cluster:
        assert (
            Connection(cluster.address).call(
                "ACL", "SETUSER", "operator", "on", ">secret", "~*", "+@read"
            )
            == "OK"
        )
        for name in [f"{role}-{site}1" for site in "abc" for role in ("log", "data")]:
            cluster.restart_node(name, EXECUTABLE)
        change_reply = Connection(cluster.address).call(
            "ACL", "SETUSER", "operator", "+tokendel" if IS_CONTROL else "+tokenset"
        )
        cluster.restart_node("data-a1", PREVIOUS_EXECUTABLE)
        reply = Connection(cluster.address).call("AUTH", "operator", "secret")
        return (
            reply == "OK",
            f"ACL SETUSER got {change_reply!r}; expected AUTH to get OK on 0.3.0, got {reply!r}",
        )


run_main(main)
