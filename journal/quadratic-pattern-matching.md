# Bug: a pattern of a subscription or an ACL rule stalled its worker

**Found by** the model that fixed [the same stall in `HSCAN`](uncounted-pattern-matching.md).

**Symptom.** With a subscription to a pattern of 40 KB, a `PUBLISH` to a channel of 100 KB stalled the worker's other shards for seconds.

**Cause.** Matching took a step for each pair of bytes, and these patterns cannot leave the worker.

**Fix.** The parts of a pattern between its `*` are matched one by one. The first and the last are anchored. The others are found with `memmem()`, or with shift-and if they have `?` or `[`.
Shift-and is linear only for a bounded length, so `PSUBSCRIBE`, `PUBSUB` and `ACL SETUSER` refuse such a part above 256 bytes, and a pattern above 64 KiB. Stored rules still load.

**Tests.** `store/subscription_pattern_stalls_worker`, `Glob.LongSegmentsDoNotTakeQuadraticTime`, `Glob.AgreesWithFnmatch`.

**Cost.** The two limits. A message still takes one match for each subscribed pattern.
