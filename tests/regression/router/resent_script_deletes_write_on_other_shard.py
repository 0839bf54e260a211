"""A router's resent script deletes a later write of its connection on another shard.

1. The cluster has two shards. A script deletes an undeclared key of the second if its declared key
   in the first exists. The endpoint of site c has already run it across shards.
2. Through a router and the endpoint of site b, a client pipelines that script and a SET of the
   undeclared key. The script finds no declared key. Both execute, but no reply reaches the router.
3. Another client reads the new value, and only then creates the declared key.
4. The router's connection breaks, and it resends both requests to the endpoint of site c.
5. The script must return 0, and the acknowledged SET must stay. The control delivers the replies.
"""

from regression.scenario import IS_CONTROL, Connection, HealthyCluster, run_main, wait_until
from regression.support.cross_shard import find_tag
from regression.support.endpoint_helpers import send_pipeline
from regression.support.router_helpers import Proxy, RouterProcess, call_checked, get_endpoint

KNOWN_ISSUE = "A router's resent script can delete a later write through an undeclared key"
IS_SOAK = True
SCRIPT = "if redis.call('EXISTS', KEYS[1]) == 0 then return 0 end return redis.call('DEL', ARGV[1])"


def main():
    with HealthyCluster(2, "--workers", 1) as cluster:
        flag_key, result_key = f"{find_tag(cluster, 0)}flag", f"{find_tag(cluster, 1)}result"
        script_command = ("EVAL", SCRIPT, 1, flag_key, result_key)
        observer = Connection(get_endpoint(cluster, "data-c1"), 30)
        call_checked(observer, "SET", flag_key, 1)
        call_checked(observer, *script_command)
        call_checked(observer, "DEL", flag_key)
        proxy = Proxy(6500, get_endpoint(cluster, "data-b1"))
        with RouterProcess([proxy.address], "--silence-timeout", "60s") as router:
            client = Connection(router.address, 30)
            call_checked(client, *script_command)
            if not IS_CONTROL:
                proxy.passes_replies.clear()
            send_pipeline(client, [script_command, ("SET", result_key, "won")])
            wait_until(lambda: observer.call("GET", result_key) == "won", 30, "the SET")
            if IS_CONTROL:
                replies = [client.receive(), client.receive()]
            call_checked(observer, "SET", flag_key, 1)
            proxy.target = get_endpoint(cluster, "data-c1")
            proxy.close_connections()
            proxy.passes_replies.set()
            if not IS_CONTROL:
                replies = [client.receive(), client.receive()]
        value = call_checked(observer, "GET", result_key)
    return (
        replies == [0, "OK"] and value == "won",
        f"expected replies [0, 'OK'] and the value 'won'; got {replies} and {value!r}",
    )


run_main(main)
