"""Suspended data nodes of an earlier cluster accept no user while the new log nodes are silent.

See earlier_cluster.py for the steps.
"""

from regression.scenario import run_main
from regression.security.earlier_cluster import authenticate_after_suspension

KNOWN_ISSUE = "the nodes cannot tell silent log nodes from an outage of their own system log"


def main():
    return authenticate_after_suspension(log_pause_s=2.5)


run_main(main)
