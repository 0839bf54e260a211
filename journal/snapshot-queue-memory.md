# Writes during a slow snapshot exceeded the memory limit

**Found by** an independent model tester of limits.

**Symptom.** `EXPIRE` on every key during a snapshot at 10 MiB/s took a node of 256 MiB to 330 MiB, and other writes got `OOM`.

**Cause.** A write first copies its key to the snapshot's queue, which could take 1 GiB outside the memory budget.

**Fix.** What writes add to the queue is reserved, and the snapshot fails and is retried if that exceeds half of the available memory. The scan's own sections never fail it, so a full node can still snapshot a large element.
With all of the available memory, other writes still got `OOM` for a moment, because the upload frees its queue after the job has ended.

**Test.** `tests/regression/memory/writes_during_slow_snapshot_exceed_memory_limit.py`.

**Cost.** On a nearly full node, a snapshot fails while writes touch keys faster than the log nodes store them.

The buffers of the 16 partitions and of the upload are outside the budget too, and took a full node of 128 MiB to 138 MiB. Below a `max_memory` of 1 GiB, sections are now smaller in proportion, which gave 131 MiB.
