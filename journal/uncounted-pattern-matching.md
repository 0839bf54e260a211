# HSCAN MATCH stalled its worker

**Found by** an independent model tester of the data store.

**Symptom.** A pattern of 40 KB on a field name of 100 KB stalled other shards for up to 8 s, and caused a failover.

**Cause.** Matching takes a step for each pair of bytes. Only `KEYS` and `SCAN` counted that as work.

**Fix.** `ScanOptions::matches_pattern()` counts it for every scan, and `FUNCTION LIST` does too.

**Tests.** `tests/regression/store/hscan_match_stalls_worker.py`, `WorkLimitTest.PatternMatchingCounts`.

**Cost.** None.

Patterns of subscriptions and of ACL rules needed [another fix](quadratic-pattern-matching.md).
