"""Like deletion_names_expired_field, with 30 ms between the deletion and the new field."""

from regression.migration.expired_field_deletions import count_different_deadlines
from regression.scenario import run_main


def main():
    count = count_different_deadlines(write_delay_s=0.03)
    return count == 0, f"expected equal deadlines; {count} differ"


run_main(main)
