"""Suspended data nodes of an earlier cluster await the status of log nodes that answer promptly.

See earlier_cluster.py for the steps.
"""

from regression.scenario import run_main
from regression.security.earlier_cluster import authenticate_after_suspension


def main():
    return authenticate_after_suspension(log_pause_s=0.1)


run_main(main)
