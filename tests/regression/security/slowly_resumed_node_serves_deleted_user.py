"""A revocation holds on a node whose clocks resume 1.2 s before its process.

See resumed_node.py for the steps.
"""

from regression.security.resumed_node import delete_user_during_suspension
from regression.scenario import run_main


def main():
    return delete_user_during_suspension(resume_delay_s=1.2)


run_main(main)
