# The digest ignored the order of a list

**Found by** a model's review of the formats.

**Symptom.** A replica that skipped an `LMOVE` within one list, by a deliberate bug, kept serving the old order. No digest record differed, so its snapshot could have replaced the log.

**Cause.** A list's term was the sum of its elements' hashes.

**Fix.** Each list also keeps a polynomial hash of its elements, in the padding of its header, and a compressed list keeps it in its block. A change in the middle needs the hash of the elements before it.
So each chunk stores its own hash, as does each long element, and a thread remembers the prefix of its last change. From cluster version 3 on, digest records and slot moves add these sums. A receiver accepts the digest with or without them, so nodes
need not learn of the new version at the same LSN. No other part of the state is missing from the digest: a score of -0 is stored as 0.

**A failed attempt** had the same hash without those partial sums. An insertion or removal shifts the other positions, so it rehashed the shorter side of the list.
`LREM` logs one removal for each run of matches, and became quadratic. Removing every second of 20,000 elements took 6.4 s instead of 23 ms, on a busy machine. With 200,000 elements there was no reply
in 70 s, instead of 0.3 s. One ordinary command would stall its key for minutes, which is worse than a blind spot that needs another bug.

**A second attempt** summed the hashes of neighboring pairs. It missed `a b a c a` against `a c a b a`, and the middle of an element above 4 KiB.

**Snapshots** first stored only the digest without the order, because their verifier sees a large list's elements out of order, and has no memory for them. They now store both, in bytes that release 0.4 ignores.
A sum of (index, element) terms was proposed for that, but a stored insertion has only its index among the elements written so far, and the copies maintain the polynomial. A prefix hash for each element would
take 4 bytes of each. Instead the writer tells the verifier, outside the stored bytes, the final index at which each run of elements starts. The verifier keeps one hash for each run, merges adjacent ones, and checks
that each stored index puts its element there, so a wrong hint fails the snapshot and cannot hide a wrong index. The writer leaves about 1,024 gaps at most.

**Tests.** `test_replica_with_another_list_order_is_rebuilt`, `test_replica_with_permuted_repeated_elements_is_rebuilt`, `CompressionTest.ListOrderSurvivesCompressionAndASnapshot`, `SnapshotTest.VerifierDetectsAnotherListOrder` and `SnapshotFormatTest.OrderedDigestIsCheckedIfItIsStored`. The store's model tests and the simulator compare the ordered digest.

**Cost.** 8 bytes for each chunk, and 4 for each element above 512 bytes. A change in the middle hashes up to half a chunk, and visits the chunks up to the nearer end.
Removing every second of 200,000 elements took about 150 ms of the primary's CPU time instead of 90, on a busy machine. The verifier hashes each list element a second time. Loading a snapshot from below cluster version 3 decompresses each compressed list once, on one thread.
