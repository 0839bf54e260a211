"""A failed route between two sites causes no error, and a trim waits for a responsive replica.

1. Clients of a site address increment counters. The primary is in another site.
2. The route between those two sites fails. Both still reach the third site.
3. The shard takes a snapshot at once, as it does by itself whenever its log has grown. The control
   takes none.
4. After 3 s the route returns. This is repeated up to five times.
Every increment must get its result.
"""

from regression.clients.route_failure_trim import check_trim_during_route_failure
from regression.scenario import run_main


def main():
    return check_trim_during_route_failure()


run_main(main)
