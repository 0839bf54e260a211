# What limits the commit path

## Problem

After [commit-path.md](commit-path.md), the peak still missed the latency limit, and nine cores carried only 222,000 operations/s within it.
Nothing had been changed for large values, snapshots or another program's writes.

## Method

A temporary build read its switches from shared memory, so variants alternated on one running cluster for 1 to 2 s each, with compression off.
It also logged the time of each step of a sample of commits. The peak has 300,000 players.

There were several series on fresh, idle 32-vCPU EPYC guests, and more on a *busy host* with a faster processor. **Only the figures of one table row or one
sentence are comparable.** In most series the host withheld 0.5 to 5 cores (*steal*) whenever the peak ran. That moves p99 more than any variant, so several
questions about the peak stay open.

For CPU time per request, three data nodes of one cluster ran different executables. Their primaries shared one core and were loaded at the same
time, so that every disturbance met all three. Two equal executables then differ by 1 to 3%, even on a busy machine, where separate clusters differ by 25%.

## The log node's loop was never pinned

[core-pinning.md](core-pinning.md) credits its gain to workers and log loops. But the log node called `run_until()`, and only `run()` pins. The tests covered
`CorePinner` alone. Once the loop did pin itself, a local cluster had more busy loops than reservable cores, so a loop that is over half busy may now take any core.

| Write p99 (ms) | Before | Pinned |
|---|---|---|
| Nine cores, 800,000 operations/s | 7.7, 10.6 | 5.8, 7.5, together with the next section's change |
| Nine cores, 300,000 operations/s | 4.65, 3.67 | 3.87, 3.60 |
| The peak on the busy host, in its two quiet repetitions | 3.70, 3.41 | 3.21, 3.38 |
| The peak with 0.9 cores of steal | 10.1, 8.4, 6.6, 7.7 | 8.1, 8.1, 8.2, 6.8 |

## The first journal write of each clock tick

That write goes to a thread, because ext4 may wait for its own journal when it updates the modification time. [journal-writes.md](journal-writes.md) had
looked only at the median. But it is about 6% of the writes under load, and most of them with one connection.

| Write p99 (ms) | Through the thread | From the loop |
|---|---|---|
| One connection. The medians were 0.13 and 0.06 ms above the floor's. | 3.08, 2.95, 2.82 | 2.69, 2.79, 2.65 |
| Bursts | 3.31, 3.51, 3.47 | 3.28, 3.28, 3.41 |
| Density | 3.18, 3.28 | 3.05, 3.08 |
| Nine cores, 300,000 operations/s | 3.87, 3.60 | 3.64, 3.34 |

The loop now submits it where the file system has no journal. **The measured machines have such an ext4, and most others do not**, so they get the left column.
I considered submitting it everywhere, and falling back after a call has blocked. That first stall would also stop the node's leases, and I could not test it on a journaled disk under load.

## Where a commit's time goes

These are the means of the commits around each quantile, for the member whose acknowledgement committed, in µs and without the 2 ms of injected delay.

| Step | The peak without steal, polling: p50, p99 | With 1.3 cores of steal | Nine cores, 800,000 operations/s |
|---|---|---|---|
| From sealing the entry until the log node has read it | 96, 121 | 149, 125 | 86, 178 |
| Until its journal write is submitted | 37, 167 | 139, 1,822 | 49, 177 |
| The write and its flush | 275, 576 | 632, 3,125 | 368, 664 |
| Until the acknowledgement is queued | 17, 23 | 36, 82 | 25, 31 |
| Until the worker has read it | 82, 102 | 157, 211 | 108, 589 |
| Write latency at the client (ms) | 2.69, 3.34 | 3.70, about 8.5 | 3.90, 7.67 |

The first column is from the busy host, where the floor was 2.39 and 2.59 ms, so that run was within the limit. Under steal, nearly all of the tail is the virtual disk.

## Why nine cores carry so little

I suspected other threads on the workers' cores. At 800,000 operations/s, the workers waited for their cores for under 1% of the time, but **all six were 100% busy**:
2.9 cores sent, 0.8 received, 1.5 executed and 0.7 replayed. The slowest writes waited 1.9 ms in their socket and 2.1 ms in the worker's queue.

The cost follows the packets and not the requests. Each of 64 shards gets a batch every 250 µs, which is 256,000 batches a second at the peak and still 200,000 at 400,000 operations/s.
Valkey's 2.4 million were measured with nine shards, and so with far fewer batches. At the peak, the twelve workers made these calls:

| Calls | Thousands per second | The least without delaying a write |
|---|---|---|
| Receives from clients | 241 | One per batch |
| Sends to clients | 239 | About 200, if the reads before a write waited for it |
| Sends to log nodes | 199 | 144, for three members in each 250 µs |
| Receives from log nodes | 87 | |
| Polls that cannot sleep, and those that can | 136 and 60 | |

A send takes about 9.5 µs on loopback and a receive 3. The clients' packets and the least appends are then 4.0 cores, and execution and replay take 3 to 4.2 more.
Six workers cannot carry that, even without a latency limit. The kernel's profile is flat, and mostly consists of the first access to each part of a socket.

| Tried | Result |
|---|---|
| A time slice of 300 µs for the loops, with `SCHED_BATCH` and a nice value for the other threads | 3.83 and 3.44 ms against 3.87 and 3.60, which is within the noise. |
| `SCHED_IDLE` for the other threads | No gain, and stalls of 250 ms once the loops polled. |
| Polling for 200 µs while a loop is over half busy and its requests queue (commit 6eb51a0, removed) | Polling had given 4.72, 4.65 and 6.36 ms against 5.05, 5.44 and 5.05 at the peak. The next series showed no gain, and density took 0.6 more cores. |
| No confirmation request of its own in a slice's first 150 µs | No gain in five series. |
| One send per batch, by holding the reads before a write | 5% fewer TCP segments and no clear gain, while the median read took 0.3 to 0.4 ms longer. |
| At least 150 to 300 µs between appends | 5 to 13% fewer segments, and the same p99. |
| Five workers per node, Reno, rarer urgent polls, and prefetching the next socket | Each was within the noise. |

## The CPU time of a pipelined request

| Against the build before it | `SET` | `GET` | Kept |
|---|---|---|---|
| Three store-forwarding stalls removed | 0.98 | 1.01 | Yes |
| Link-time optimization with larger inlining limits | 1.03 | 1.01 | No. The game's mix had 1.01. |
| Reading the clock once per 16 commands | 0.97 | 0.95 | No, because the slow log would name the wrong command. |

The stalls had 5% of the samples, but part of that time only moved to the next cache miss. The result takes 1.02 and 1.04 times as long as version 0.2.
With a cluster for each version, it took 1.10 and 1.15 times as long as 9d4fcc2, and version 0.2 took 1.03 and 1.07. **That loss is not recovered.** No function accounts for it.

## Mass expiry

In a mass expiry, the longest iterations were on replicas. A feed message of 64 KiB holds thousands of deletions, whose keys are not prefetched.
With 8 KiB, the p99 of a replay step's CPU time fell from 1,450 to 350 µs. Write p99 in the second of the expiry was 4.26, 4.72 and 4.33 ms against 4.46, 5.11 and 4.26,
so **the clients' gain is not shown** on six shards, where most replicas have workers of their own. Pipelined `SET` served 0.99 to 1.12 million requests/s against 1.08 to 1.15.

## Large values

| Design | Load | Write p99 (ms) | Before | Kept |
|---|---|---|---|---|
| Entries of 256 KB pass through an idle journal | Small writes beside 100 MB/s, on the busy host | 4.2 to 4.7, with 682 MB/s of disk writes | 3.9 to 4.9, with 413 | No |
| | The same on an idle guest with steal | 7.2, 6.5, 10.9 | 7.5, 7.7, 5.8 | |
| Records of 48 KiB or more bypass the journal | The 64 KiB mix | 83, 83, at 30,000 operations/s | 151, 155, at 27,000 | No |
| They do so only once the journal has 512 KiB to sync, and until the large writes pause | The 64 KiB mix | 83, 79, at 32,000 | | Yes |

Two early runs had favored the first design by 1 to 2 ms, and more repetitions did not confirm it. Commit 3ff2591 has the second design. I had measured it only on a saturated
disk with fast syncs. With one connection and slow syncs, it doubled the latency of a 60 KB write, which then waits for two syncs in sequence.

Three log nodes on one disk write each large value at nearly the same time, and that disk takes 0.3 ms for each copy. No order of the writes was found that keeps small writes within the limit.

## Snapshots

These are medians of the write p99 of each 250 ms at the peak, in ms. The host withheld 1 to 2 cores in the first series and up to 5 in the second, so **they decide nothing, and nothing was changed**.

| Variant | First series | Second series |
|---|---|---|
| No snapshot | 9.3 | 12.2 |
| Constant snapshots | 11.1 | 19.4 |
| Snapshots at 40 MiB/s | 10.1 | |
| Deleting files at a fifth of the rate | | 14.6 |
| Both | | 5.8 |
| Deleting no files | 8.8 | 8.8 |

With snapshots, 7.5 ms of the slowest commits' 10.0 were the journal write and the wait for it. Deletion, which syncs and discards for each MiB, is the first thing to measure again.

## Another program's writes

The program writes 200 MB/s through the page cache, and syncs after each file. Each figure is one run of density with steal.

| Design | Write p99 (ms) |
|---|---|
| None, with all three log nodes on that disk | 185 |
| The real-time I/O class for the log nodes | 319, with a larger file. The disk's queue already holds the other writes. |
| A `syncfs()` every 10 ms, as a log node could call it | 46 |
| `vm.dirty_background_bytes` of 2 MB | 6.3 |
| Only one log node on that disk, and the others in RAM | 4.7 |

The second and fourth rows are from another machine. Nothing was built into the node. `syncfs()` would slow every other program and still leave stalls, while the quorum hides one disturbed disk. The manual names the kernel setting.
