# Slow writes to compressed hashes exceeded 110% of a small `max_memory`

**Found by** one run of `memory/writes_without_growth_flag_exceed_memory_limit` at a load average above 140 on 32 cores. Its `HEXPIRE` case then passed 32 runs at a load of about 90, with at most 135 MiB.

**Symptom.** A full node with a limit of 128 MiB reached 143 MiB while a client set deadlines on the fields of compressed hashes. With four such clusters and their clients on three cores, 8 of 24 runs exceeded 140 MiB.
The first guess was that the node lacked CPU time, but confining only the nodes to a busy core changed nothing. A slow client is enough: with 0.4 s between its pipelines, the primary peaks at 139 to 144 MiB. The highest peak of any run was 146 MiB.

**The second guess.** Between two pipelines the node compresses the changed hashes again, which probably returns the margin, so more writes succeed than for a fast client.
In the runs on three cores, jemalloc's statistics of the primary showed up to 67 buffers of 160 KiB, instead of 3. That matches the 32 compression batches that may be in flight, with two buffers each.
They take no reservation, their bound does not depend on `max_memory`, and the pool keeps them afterwards. The rest of the excess is in buffers of 0.5 to 2 MiB and in free pages, and was not traced.

**Failed attempts,** on three cores. With one compression task for each 16 MiB of the limit, 5 of 16 runs exceeded 140 MiB. With the same bound on the submitted batches, the buffers fell to 17, but 2 of 12 runs reached 141 MiB.
Neither change was kept.

**Cause.** `INFO memory` after each pipeline showed 1 MiB more data, but one step of 9 MiB in resident memory. It came when the recompressed hashes had supplied 1 MiB of samples, so it was the training of a dictionary, which takes no reservation.
A fast client is refused before it has supplied that many.

**Fix.** A node at its limit takes no samples and trains nothing. It still compresses with the dictionaries that it has.

| Change | Highest peak of a node in each run (MiB) |
|---|---|
| None | 138 to 145, in 4 runs |
| No training at the limit | 132 to 134, in 12 runs, four of them on three cores |
| Also one compression task and two batches at the limit | 132 to 134, in 8 runs, so it was not kept |

**Test.** `memory/slow_field_expiry_exceeds_memory_limit`.

**Cost.** A pattern of keys that first appears on a full node gets its dictionary only once there is room.
