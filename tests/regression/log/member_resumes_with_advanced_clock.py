"""A log process that resumes from an old memory image elects no log without acknowledged writes.

1. Take an image of log-b1. Isolate site c, and write 100 keys in sites a and b.
2. Kill site a and all data nodes. Resume log-b1 from the image (the trigger), with both clocks
   advanced by its age. End the isolation, and start the data nodes of sites b and c.
3. Expected: no key reads as missing, and all read back once site a returns.
"""

from regression.log.memory_image import check_resumed_member
from regression.scenario import run_main


def main():
    return check_resumed_member(advances_clock=True)


run_main(main)
