"""Hash fields that expire together are hidden at once, and deleted in many small records."""

import time

from harness import wait_until
from harness.info import read_info

FIELD_COUNT = 50_000
MAX_FIELDS_PER_RECORD = 1024


def test_requests_leave_the_deletion_of_expired_fields_to_the_background(cluster):
    pairs = [text for index in range(FIELD_COUNT) for text in (index, 1)]
    with cluster.connect_to_primary() as primary:
        primary.execute("HSET", "items", "kept", 7)
        primary.execute("HSETEX", "items", "PX", 1, "FIELDS", FIELD_COUNT, *pairs)
        time.sleep(0.005)
        reads = [("HGET", "items", 9999), ("HLEN", "items"), ("HRANDFIELD", "items")]
        assert primary.execute_pipeline(reads) == [None, 1, "kept"]
        wait_until(
            lambda: int(read_info(primary)["expired_fields"]) == FIELD_COUNT,
            "the background deletes every field",
        )
    cluster.wait_for_commit_lsn(0, FIELD_COUNT // MAX_FIELDS_PER_RECORD)
    cluster.wait_until_replicated()
    with cluster.connect_to_replica() as replica:
        assert replica.execute("HGETALL", "items") == ["kept", "7"]
