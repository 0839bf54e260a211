"""A trim waits for the copy of a site address with `server.early_replies = false` too.

The steps are those of snapshot_during_route_failure_fails_site_writes.py.
"""

from regression.clients.route_failure_trim import check_trim_during_route_failure
from regression.scenario import run_main


def main():
    return check_trim_during_route_failure("--workers", 1, "--set", "server.early_replies=false")


run_main(main)
