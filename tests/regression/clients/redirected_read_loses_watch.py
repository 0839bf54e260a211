"""redis-py follows the MOVED of a read after WATCH, and sends its transaction to that node."""

from regression.clients.watching_clients import run_watching_clients
from regression.scenario import run_main

KNOWN_ISSUE = "a client that changes its connection after WATCH loses the watch without an error"


def main():
    return run_watching_clients(["redis-py-default"], is_resharding=True)


run_main(main)
