"""A site that resumes from old memory images elects no log without acknowledged writes.

1. Take images of log-b1 and data-b1. Isolate site c, and write 100 keys in sites a and b.
2. Kill site a. Resume both images (the trigger), with their connection to each other. End the
   isolation.
3. Expected: no key reads as missing, and all read back once site a returns.
"""

from regression.log.memory_image import check_resumed_member
from regression.scenario import run_main


def main():
    return check_resumed_member(advances_clock=False, resumes_site=True)


run_main(main)
