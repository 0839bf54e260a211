"""A hash keeps its own deadline in a live migration after HDEL names an expired and a live field.

1. On Valkey, a hash has a deadline, and one of its two fields expires. In the control, it does not.
2. HDEL names both. Valkey keeps the expired one, and so the key, but replicates both deletions.
3. The hash gets a new field. After the cutover, KeelKV must have the same deadline for each key.
4. The same with a RENAME before step 3 must not end the import.
"""

from regression.migration.expired_field_deletions import count_different_deadlines
from regression.scenario import run_main


def main():
    counts = [count_different_deadlines(renames) for renames in (False, True)]
    return counts == [0, 0], f"expected equal deadlines; {counts} differ without and with RENAME"


run_main(main)
