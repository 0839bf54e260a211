"""Like site_resumes_from_memory_images, with images from the first second after log-b1's restart.

The member has then not received the shard's time, and honors a lease that no longer exists.
"""

from regression.log.memory_image import check_resumed_member
from regression.scenario import run_main


def main():
    return check_resumed_member(advances_clock=False, resumes_site=True, has_shard_time=False)


run_main(main)
