# The check of a deliberate lifetime bug had one attempt instead of twenty

**Found by** CI: `test_lifetime_check_catches_deliberate_bug` did not raise.

**Cause.** The bug shows only if the writes reach a resumed primary before its next clock sample, so the test made 20 attempts. A trace of 8 clusters with 12 attempts each showed that the first attempt caught the bug 7 times, and none of the 88 later attempts did. After one suspension the node's clock is 120 ms behind, so the shard's time is the median of the other clocks. After two or three pauses the controller also moves the primary, and the test went on suspending a replica.

**Fix.** The system was right. Each attempt now starts a new cluster. The check, its timing and its workload are unchanged.

**Test.** The test passed 30 times in a row on a machine whose load average was above twice its core count.

**Cost.** None.
