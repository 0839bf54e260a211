"""After a change of endpoint, a resent read sees the effects of a later PUBLISH or SCRIPT LOAD.

1. A client of a router for standalone endpoints pipelines SCRIPT EXISTS, GET, SCRIPT LOAD and
   PUBLISH. A proxy holds the replies.
2. A subscriber gets the message, and only then sets the key of the GET.
3. The router's connections are reset, so it resends the pipeline. In the control, the replies pass
   instead.
4. The reads precede the other two commands, so they must return 0 and nil, or an error.
"""

import hashlib

from regression.scenario import IS_CONTROL, NO_REPLY, Cluster, Connection, ErrorReply, run_main
from regression.support.router_helpers import (
    Proxy,
    RouterProcess,
    call_checked,
    encode_request,
    get_endpoint,
)

SCRIPT = "return 1"


def main():
    with Cluster(1, "--workers", 1, "--set", "server.write_timeout=30s") as cluster:
        cluster.wait_until_healthy()
        endpoint = get_endpoint(cluster, "data-a1", "standalone")
        proxy, subscriber, writer = (
            Proxy(6500, endpoint),
            Connection(endpoint, 5),
            Connection(endpoint, 30),
        )
        call_checked(subscriber, "SUBSCRIBE", "channel")
        with RouterProcess([proxy.address], "--silence-timeout", "30s") as router:
            client = Connection(router.address, 30)
            call_checked(client, "SET", "other", "value")
            proxy.passes_replies.clear()
            requests = [
                ("SCRIPT", "EXISTS", hashlib.sha1(SCRIPT.encode()).hexdigest()),
                ("GET", "key"),
                ("SCRIPT", "LOAD", SCRIPT),
                ("PUBLISH", "channel", "key has been read"),
            ]
            client.socket.sendall(b"".join(encode_request(*request) for request in requests))
            if subscriber.receive() is not NO_REPLY:
                call_checked(writer, "SET", "key", "written after the message")
            if not IS_CONTROL:
                proxy.close_connections()
            proxy.passes_replies.set()
            replies = [client.receive() for _ in range(2)]
    is_ordered = all(
        isinstance(reply, ErrorReply) or reply == expected
        for reply, expected in zip(replies, ([0], None))
    )
    return is_ordered, f"expected [[0], None] from SCRIPT EXISTS and GET; got {replies!r}"


run_main(main)
