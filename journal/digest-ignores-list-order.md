# The digest ignored the order of a list

**Found by** a model's review of the formats.

**Symptom.** A replica that skipped an `LMOVE` within one list, by a deliberate bug, kept serving the old order. No digest record differed, so its snapshot could have replaced the log.

**Cause.** A list's term was the sum of its elements' hashes.

**Fix.** Each list also keeps a sum over its pairs of neighbors, in the padding of its header, and a compressed list keeps it in its block. A change reads its neighbors from the container before and
after, so a misplaced element shows too. From cluster version 3 on, digest records and slot moves add these sums. A receiver accepts the digest with or without them, so nodes
need not learn of the new version at the same LSN. No other part of the state is missing from the digest: a score of -0 is stored as 0.

**A failed attempt** used a polynomial hash over the positions, which does not depend on pairs. An insertion or removal shifts the other positions, so it rehashed the shorter side of the list.
`LREM` logs one removal for each run of matches, and became quadratic. Removing every second of 20,000 elements took 6.4 s instead of 23 ms, on a busy machine. With 200,000 elements there was no reply
in 70 s, instead of 0.3 s. One ordinary command would stall its key for minutes, which is worse than a blind spot that needs another bug. Avoiding that needs partial sums inside the list's container, which was not built.

**What remains.** Orders with the same pairs, which need repeated elements, have the same digest. An element above 4 KiB counts with its size and ends only. A snapshot stores the digest without the order,
because its verifier sees a large list's elements out of order, in constant memory.

**Tests.** `test_replica_with_another_list_order_is_rebuilt` and `CompressionTest.ListOrderSurvivesCompressionAndASnapshotOfClusterVersion2`. The store's model tests and the simulator compare the ordered digest.

**Cost.** A change of a list reads its neighbors twice. Until an upgrade is finalized, loading a snapshot decompresses each compressed list once, on one thread.
