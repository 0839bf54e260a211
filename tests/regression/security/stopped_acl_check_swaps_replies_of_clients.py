"""After a script is stopped inside redis.acl_check_cmd, endpoint clients get each other's replies.

1. A user may only use the keys game:*. Its script has a local function, and checks other keys with
   redis.acl_check_cmd until the time limit stops it. In the control it checks permitted keys.
2. On one endpoint, a client of that user sends an ordinary EVALSHA, and then the user `default`
   sends SETs.
3. EVALSHA must get its own result, each SET must get OK, and each SET that has got OK must have
   been applied.
The script can also be stopped between two checks, so there are up to 5 attempts.
"""

import select

from regression.support.guard_helpers import (
    call_checked,
    connect_as_user,
    get_endpoint,
    run_timed_out_permission_checks,
)
from regression.scenario import IS_CONTROL, Cluster, Connection, run_main

ATTEMPT_COUNT = 5
WRITE_COUNT = 3


def run_attempt(cluster, attempt_index):
    """Returns the reply of EVALSHA, those of the SETs, and the keys that lack their acknowledged
    value.
    """
    endpoint = get_endpoint(cluster, "b")
    caller, writer = connect_as_user(endpoint, "game", "password"), Connection(endpoint, 30)
    sha = call_checked(caller, "SCRIPT", "LOAD", "return 'script result'")
    for _ in range(3):
        call_checked(caller, "EVALSHA", sha, 1, "game:key")
    run_timed_out_permission_checks(
        connect_as_user(get_endpoint(cluster, "c"), "game", "password"),
        "game:" if IS_CONTROL else "other:",
        has_local_function=True,
    )
    caller.send("EVALSHA", sha, 1, "game:key")
    select.select([caller.socket], [], [], 0.3)
    keys = [f"result:{attempt_index}:{index}" for index in range(WRITE_COUNT)]
    for key in keys:
        writer.send("SET", key, "value")
    script_reply, write_replies = caller.receive(), [writer.receive() for _ in keys]
    reader = Connection(cluster.get_primary()["address"], 30)
    lost_keys = [
        key
        for key, reply in zip(keys, write_replies)
        if reply == "OK" and call_checked(reader, "GET", key) != "value"
    ]
    return script_reply, write_replies, lost_keys


def main():
    with Cluster(1, "--workers", 1) as cluster:
        call_checked(
            Connection(cluster.address, 30),
            "ACL",
            "SETUSER",
            "game",
            "on",
            ">password",
            "~game:*",
            "+@all",
            "-@dangerous",
        )
        for attempt_index in range(ATTEMPT_COUNT):
            script_reply, write_replies, lost_keys = run_attempt(cluster, attempt_index)
            promise_holds = (
                script_reply == "script result" and set(write_replies) == {"OK"} and not lost_keys
            )
            if not promise_holds:
                break
    return (
        promise_holds,
        (
            "expected 'script result', only OK and no lost write; EVALSHA got"
            f" {script_reply[:45]!r}, the SETs got {[reply[:9] for reply in write_replies]}, and"
            f" these acknowledged keys do not exist: {lost_keys}"
        ),
    )


run_main(main)
