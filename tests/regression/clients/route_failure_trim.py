"""Increments through a site address, and a snapshot while its route to the primary is down."""

import collections
import concurrent.futures
import threading
import time

from regression.scenario import (
    IS_CONTROL,
    Cluster,
    Connection,
    ErrorReply,
    run_keelkv,
    wait_until,
)


ROUND_COUNT = 5


def increment_until(address, key, stop_event):
    """Returns the errors of the increments. A redirection is no error."""
    connection, errors = Connection(address, 10), []
    while not stop_event.wait(0.002):
        reply = connection.call("INCR", key)
        if isinstance(reply, ErrorReply) and not reply.startswith("MOVED"):
            errors.append(reply.split()[0])
    return errors


def check_trim_during_route_failure(*options):
    """Returns the result for `run_main`."""
    with Cluster(1, *options) as cluster, concurrent.futures.ThreadPoolExecutor() as executor:
        addresses = {
            site["name"]: site["client_addresses"][0] for site in cluster.get_status()["sites"]
        }
        errors = []
        for _ in range(ROUND_COUNT):
            cluster.wait_until_healthy()
            time.sleep(3)
            primary = cluster.get_primary()
            primary_site = primary["node"][-2]
            third_site, client_site = sorted(set(addresses) - {primary_site})
            wait_until(
                lambda: isinstance(Connection(addresses[client_site]).call("INCR", "probe"), int),
                20,
                "the site address",
            )
            stop_event = threading.Event()
            clients = [
                executor.submit(increment_until, addresses[site], f"counter{index}", stop_event)
                for index, site in enumerate([third_site] + [client_site] * 3)
            ]
            time.sleep(0.3)
            cluster.run_local("isolate", client_site, "--from", primary_site)
            if not IS_CONTROL:
                run_keelkv(
                    "cluster",
                    "snapshot",
                    "--address",
                    primary["address"],
                    "--timeout",
                    2,
                    check=False,
                )
            time.sleep(3)
            stop_event.set()
            errors += [error for client in clients for error in client.result()]
            cluster.run_local("heal")
            if errors:
                break
        return (
            not errors,
            f"expected no error on the site addresses, got {dict(collections.Counter(errors))}",
        )
