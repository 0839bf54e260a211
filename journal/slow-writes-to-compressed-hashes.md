# Slow writes to compressed hashes exceed 110% of a small `max_memory` (open)

**Found by** one run of `memory/writes_without_growth_flag_exceed_memory_limit` at a load average above 140 on 32 cores. Its `HEXPIRE` case then passed 32 runs at a load of about 90, with at most 135 MiB.

**Symptom.** A full node with a limit of 128 MiB reached 143 MiB while a client set deadlines on the fields of compressed hashes. With four such clusters and their clients on three cores, 8 of 24 runs exceeded 140 MiB.
The first guess was that the node lacked CPU time, but confining only the nodes to a busy core changed nothing. A slow client is enough: with 0.4 s between its pipelines, the primary peaks at 139 to 144 MiB. The highest peak of any run was 146 MiB.

**Cause, in part.** Between two pipelines the node compresses the changed hashes again, which probably returns the margin, so more writes succeed than for a fast client.
In the runs on three cores, jemalloc's statistics of the primary showed up to 67 buffers of 160 KiB, instead of 3. That matches the 32 compression batches that may be in flight, with two buffers each.
They take no reservation, their bound does not depend on `max_memory`, and the pool keeps them afterwards. The rest of the excess is in buffers of 0.5 to 2 MiB and in free pages, and was not traced.

**Failed attempts,** on three cores. With one compression task for each 16 MiB of the limit, 5 of 16 runs exceeded 140 MiB. With the same bound on the submitted batches, the buffers fell to 17, but 2 of 12 runs reached 141 MiB.
Neither change was kept.

**Test.** `memory/slow_field_expiry_exceeds_memory_limit` is an expected failure. The first script is unchanged, and can still fail on a machine that delays its client this much.
