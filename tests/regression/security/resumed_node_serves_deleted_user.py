"""A revocation holds on a node that resumes with stopped clocks.

See resumed_node.py for the steps.
"""

from regression.security.resumed_node import delete_user_during_suspension
from regression.scenario import run_main


def main():
    return delete_user_during_suspension()


run_main(main)
