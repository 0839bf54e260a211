"""When a resharding needs the site ports, they close, and their clients use other copies or direct
ports.

1. With `client_port_count = 16` there are site addresses for 4 shards (with the default 512, for
   128).
   A client of site a's address writes to all 4. Like stock clients, it keeps one connection for
each address.
2. Reshard to 8 shards. The control has 32 ports, so its site ports stay open.
3. Within 20 s, the client must reach every key with at most 16 redirections.
"""

from regression.topology.deployment import Deployment, get_slot, is_closed_by_node
from regression.scenario import IS_CONTROL, NO_REPLY, Connection, ErrorReply, poll_until, run_main


MAX_REDIRECTION_COUNT = 16


def main():
    with Deployment(
        4, "--set", f"data_nodes.client_port_count={32 if IS_CONTROL else 16}"
    ) as cluster:
        seed = cluster.get_cluster_status()["sites"][0]["client_address"]
        connections, addresses = {}, {}

        def write_key(key):
            for _ in range(MAX_REDIRECTION_COUNT):
                address = addresses.pop(get_slot(key), seed)
                if address not in connections or is_closed_by_node(connections[address]):
                    connections[address] = Connection(address)
                reply = connections[address].call("SET", key, 1)
                if reply is NO_REPLY:
                    del connections[address]
                elif not isinstance(reply, ErrorReply):
                    addresses[get_slot(key)] = address
                    break
                elif reply.startswith("MOVED"):
                    addresses[get_slot(key)] = reply.split()[2]
            return address, reply

        def list_failures():
            return [
                result
                for result in map(write_key, map("key:{}".format, range(200)))
                if result[1] != "OK"
            ]

        assert not list_failures()
        cluster.run_command("reshard", "--shards", 8, "--close-site-addresses", "--timeout", 60)
        if poll_until(lambda: not list_failures(), 20):
            return True, "the client reaches all 200 keys"
        failures = list_failures()
        return (
            False,
            (
                "expected all 200 keys to be reachable; 20 s after the resharding"
                f" {len(failures)} are not, as in {failures[0][1]!r} from {failures[0][0]}"
            ),
        )


run_main(main)
