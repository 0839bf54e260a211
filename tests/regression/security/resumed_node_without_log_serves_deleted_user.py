"""A revocation holds on a resumed node that reaches no log node.

See resumed_node.py for the steps.
"""

from regression.security.resumed_node import delete_user_during_suspension
from regression.scenario import run_main


def main():
    return delete_user_during_suspension(isolates_site=True, kills_log_node=True)


run_main(main)
