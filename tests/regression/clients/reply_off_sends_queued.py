"""After CLIENT REPLY OFF or SKIP, a subscription command sends its confirmation and nothing else.

Each pipeline ends with ECHO, whose reply shows that no other is left. The control uses GET.
"""

from regression.clients.client_helpers import check_reply, get_site_address, send_pipeline
from regression.scenario import IS_CONTROL, NO_REPLY, Connection, HealthyCluster, run_main

OFF, SKIP, ON = (("CLIENT", "REPLY", mode) for mode in ("OFF", "SKIP", "ON"))
COMMAND = "GET" if IS_CONTROL else "SUBSCRIBE"
CASES = [
    ([OFF, ("MULTI",), (COMMAND, "allowed"), ("DISCARD",), ON], ["OK"]),
    ([OFF, (COMMAND, "denied"), ON], ["OK"]),
    ([SKIP, (COMMAND, "denied")], []),
    ([OFF, ("UNSUBSCRIBE", "allowed"), ON], [["unsubscribe", "allowed", 0], "OK"]),
]


def main():
    with HealthyCluster(1, "--workers", 1) as cluster:
        rules = "on >secret ~allowed &allowed +@all".split()
        check_reply(Connection(cluster.address, 30).call("ACL", "SETUSER", "guest", *rules), "OK")
        for address in [cluster.address, get_site_address(cluster, "b")]:
            client = Connection(address, 30)
            check_reply(client.call("AUTH", "guest", "secret"), "OK")
            for requests, expected in CASES:
                send_pipeline(client, *requests, ("ECHO", "end"))
                replies = []
                while (reply := client.receive()) not in ("end", NO_REPLY):
                    replies.append(reply)
                if replies != expected:
                    return False, f"expected {expected} for {requests}; got {replies}"
    return True, "no muted reply was sent"


run_main(main)
