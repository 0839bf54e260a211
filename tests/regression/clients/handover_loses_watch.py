"""After a handover, stock clients resend a transaction to the new primary without its WATCH."""

from regression.clients.watching_clients import run_watching_clients
from regression.scenario import run_main


def main():
    return run_watching_clients(["ioredis", "redis-py"], is_resharding=False)


run_main(main)
