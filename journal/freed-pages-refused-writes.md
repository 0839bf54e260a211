# Freed pages made writes fail

**Found by** an independent model tester of limits, and by two tests that failed now and then.

**Symptom.** 150 `APPEND`s of 1 MB took an empty node of 512 MiB above its limit, and other clients got `OOM`. A rebuild that replayed them did the same.
`test_concurrent_copies_reserve_their_eventual_cost_on_every_node` refused all three copies in 1 of 30 runs.

**Cause.** Freed buffers stay resident for a second or more, and counted as used memory. Just after that test's load, a node with 83 MiB of data used between 138 and 163 MiB, and a copy is refused above 164.
The primary also refused a result by the other nodes' last reports, which are older still. A growing string left each of its earlier buffers behind.

**Fix.** A node returns the pages of freed buffers, and measures again, before it reports its limit or refuses a reservation. Below the limit, only the reservations decide on a large result.
A string of 1 MiB or more moves to its new buffer in steps, and returns the old pages as it goes.

**Tests.** That test; `growing_string_makes_other_writes_fail.py` and `rebuild_with_large_string_exceeds_memory_limit.py` in `tests/regression/guards`.

**Cost.** Returning the pages delays the node's control thread by about 20 ms for each 100 MiB, only at a refusal.
