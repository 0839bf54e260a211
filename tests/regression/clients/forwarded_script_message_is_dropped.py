"""Runs script_message_is_dropped_behind_moved_write through a gateway."""

from regression.clients.client_helpers import get_site_address
from regression.clients.publishing_script import run_script_behind_moved_write
from regression.scenario import run_main


def get_gateway_address(cluster):
    return get_site_address(cluster, "a" if cluster.get_primary()["node"] == "data-b1" else "b")


def main():
    return run_script_behind_moved_write(get_gateway_address)


run_main(main)
