# The CPU cost of a request

## Problem

Pipelined `SET` on one worker was 1.2 times as fast as Valkey and `GET` 1.8 times, against a target of 2. 64 KiB
strings ran at 0.4 times.

**What bounds `SET`.** I suspected the closed loop: commits that split a connection's batch of 64 into many small
sends. That was wrong. The sockets carried 60 to 68 requests per segment each way, the worker was at 100% of a core, log nodes
and replicas at 25 to 55%, and a request waited 13 to 23 ms in the worker's queue against 3 ms for its commit.

## Method

The machine was shared and has no instruction counters, and the CPU time of one executable varied by 2x between runs. So all
variants ran at once and were loaded in turn for about half a second each. Two figures come from that:

- *CPU ratio*: the median of the ratios of the primary's CPU time per request in adjacent runs. It resolves about 10%.
- *User time*: `perf` samples in user space, divided by those in the kernel without wake-ups and page zeroing. The kernel's
  work per request is the same for the variants, and slows down with the machine. It resolves about 5%, but not
  for a variant that changes the number of appends per request.

## Roofline

A profile of the final primary under `SET`, at about 1 µs per request:

| Part | Share | Avoidable? |
|---|---|---|
| Receiving 64 requests, sending 64 replies, polling | 24% | No: Valkey makes the same calls |
| Sending the log to three nodes | 11% | Not with three sites |
| Prefetching and lookup: three random pages (cell, old entry, new entry) | 17% | One of the three, by overwriting in place |
| Digest of the old and the new value, checksum of the entry | 8% | Not in this format |
| Reading the clock | 3% | By timing groups of commands |
| Parsing, dispatch, effect, undo, copies, reply gate | 37% | Partly; no function has over 4% |

Twice Valkey's rate leaves about 0.8 µs. The first four rows take 0.6.

## Changes, each against the one before it

| Change | `SET` | `GET` | Kept |
|---|---|---|---|
| Data in its own huge pages ([allocator.md](allocator.md)) | CPU ratio 0.97 | 0.96 | Yes |
| The slot and the hash computed once instead of three times, and undo records built in place | CPU ratio 0.92 | 0.90 | Yes |
| Longer slices while the queue is long, so fewer appends. Measured with a first version that timed the queue. | CPU ratio 0.95 | 1.02 | Yes |
| No store-forwarding stalls; prefetching of waiting input and of undo chains | User time 2.20 to 2.15 | 1.92 to 1.73 | Yes |
| Link-time optimization, instead of the previous row | User time 2.20 to 2.22 | 1.92 to 1.76 | No |
| Reading the clock once per 16 commands | User time 2.15 to 2.06 | 1.73 to 1.64 | No |

The stalls were loads of small structures (`optional<Slot>`, `Dependency`, an effect) that had just been stored field by
field. Forcing the callers inline did not remove them; passing them by reference did.

[profile-guided-build.md](profile-guided-build.md) supersedes the next verdict. Link-time optimization gains nothing on writes, and would repeat code generation in the link of every test
executable, which ccache cannot skip. Reading the clock less often saves 3% of the whole, but the slow log would blame
the wrong command. Neither was more than a build option or one line, so neither was committed. Overwriting an entry in place
was not built: views, snapshots and committed reads all rely on entries being immutable.

On an idle 32-vCPU machine, three alternating runs of 3 s, 0.1.0 against commit `fc93b5a`:

| Operations/s | 0.1.0 | Now | Valkey |
|---|---|---|---|
| `SET` | 763,000 (755,000-897,000) | 938,000 (865,000-1,035,000) | 616,000 (551,000-713,000) |
| `GET` | 1,562,000 (1,194,000-1,654,000) | 1,806,000 (1,703,000-2,155,000) | 851,000 (708,000-946,000) |
| `ZADD` | 351,000 (337,000-379,000) | 454,000 (350,000-473,000) | 100,000, one run |
| 64 KiB strings, one write in six | 12,100 (9,500-13,000) | 11,200 (7,700-12,600) | 34,000 (30,500-36,500) |

Every lowest figure of "Now" is from one run in which the host made the vCPUs wait for 29 s. `SET` is at 1.5 times
Valkey and still misses its target.

## Prefetching

Batched prefetching alone, on against off, in user time: 2.03 (1.92-2.27) against 3.02 (2.88-3.38) on the game workload,
and 1.73 (1.70-1.79) against 4.80 (4.60-5.14) for `GET` of 5 million keys. The CPU ratios were 1.4 and 2.8.

## Large values

With the log in RAM, CPU time of the primary per 64 KiB request, medians of five or nine runs:

| | 0.1.0 | With the new heap | And appends sent without a copy | Valkey |
|---|---|---|---|---|
| `GET` | 42 µs | 33 µs | 32 µs | 31 µs |
| `SET` | 239 µs | 191 µs | 190 µs | 37 µs |
| One write in six | 69 µs | 59 µs | 57 µs | 33 µs |

I expected the three copies into the sockets' buffers to matter. Removing them gave a CPU ratio of 0.97 on the mix, within
the noise. About 70% of the mix is now in the kernel, and all copies in user space together are 15%. A write passes through
the kernel four times, against once in Valkey. Sending replies from the stored value would save at most 8%, and was not built.

**On a disk, none of this shows:** the rate did not change (the table above). The three log nodes of a local cluster share one
disk and each writes a value twice, to its journal and to a segment. 12,000 requests/s are then 790 MB/s, and Valkey's rate
would need 2.2 GB/s. Under writes alone the primary was 55% busy, and 40% of a log node's time was in those writes. So the
disk is the likely bound; this was not confirmed with a disk per log node.

## Compact effects

Log bytes per write over 100,000 writes, entry headers included, against the same writes logged as commands
(the growth of Valkey's append-only file, which has no checksums):

| Workload | Effects | Commands |
|---|---|---|
| `SET` of 100 bytes | 121 | 144 |
| The same with a TTL | 126 | 174 |
| `ZADD` | 55 | 94 |
| The game's writes | 127 | 171 |

Commands would also need rewriting for expiry and randomness, so effects stay.

## The game's mix on 64 shards

The peak on 6 cores leaves 3.3 µs per operation. A profile of saturated workers on the idle machine, without snapshots:

| Part | Share |
|---|---|
| Kernel, nearly all of it sockets | 39% |
| Store, with replay; prefetching | 16%; 9% |
| Executor and scheduler; gate and shard | 6%; 3% |
| Copying and comparing bytes; RESP | 5%; 4% |
| Log client, Lua, handlers, hashing | 2.5-2.7% each |
| Clocks, with the shard's time | 1.7% |

I expected a batch of reads and writes to be answered in several packets. On a busy shared machine the sockets sent 0.6 data
packets per packet received: a batch usually queues behind an earlier write, and leaves with it. 28% of their packets were bare
TCP acknowledgements. Neither scripts nor `MULTI` are worth a change.

What could be cut were cache misses. A batch has about seven keys per shard and a replica's entry one or two, too few to
overlap their misses, and a connection's memory is cold at each turn. Gains of a few percent vanish between runs, so a
temporary build chose a variant at random every 50 ms. These are the median ns of those windows, for parsing and
executing a command and for applying a record. Each row includes those above it.

| Prefetched | Peak: command, two runs | Peak: record | One shard, 1,000 unpipelined connections: command |
|---|---|---|---|
| The keys of one shard or entry | 1,403; 1,411 | 1,319; 1,356 | 1,259 |
| Across shards, and across a feed's entries | 1,364; 1,367 | 1,214; 1,215 | 1,244 |
| The rest of each string, and scripts' keys | 1,352; 1,350 | 1,173; 1,211 | 1,214 |
| The gate's buffers and the command's counters | 1,341; 1,323 | 1,175; 1,200 | 1,163 |
| The next session | 1,342; 1,321 | 1,178; 1,162 | 1,079 |

That is 5% of execution and 12% of replay, or about **0.2 cores at the peak**. Execution and replay still take 3.1 cores, so six
workers stay near saturation; I had hoped for more. Passing a command's dependency by reference removed a stall that had 0.8%
of the samples, and was not measured by itself.

Against Valkey, in three alternating runs, in thousands per second:

| | KeelKV | Valkey | Ratio | Target |
|---|---|---|---|---|
| The game on one shard, unpipelined, four workers or I/O threads | 240-283 | 188-240 | 1.2-1.3 | 1.4 |
| `SET` (`bench/stock_benchmark.py 5000000`) | 867-1,050 | 623-665 | 1.4-1.6 | 2 |
| `GET` | 1,995-2,217 | 867-997 | 2.0-2.6 | 2.5 |
| `ZADD`, up to 1.3 million members | 597-664 | 230-260 | 2.3-2.8 | 3, at 5 million |
| `ZREVRANK`, of which three quarters find no member | 1,660 | 524-586 | 2.8-3.2 | 5, at 5 million |

All are missed, except `GET` in one run. `valkey-benchmark` ends a run on a 250 ms tick, which can lower KeelKV's rates by 10 to 15%.

## The loss since 9d4fcc2

[commit-path-limits.md](commit-path-limits.md) found no function that explains why pipelined requests had become slower. Here, each variant had its own
one-shard cluster with 500,000 keys and 200 connections with pipelines of 64. The primaries' workers shared one core and were loaded at once, for 4 to 11
runs of 1 s. The figures are medians of the ratios of CPU time per request, one for each series. The machine was busy, so 2% is at the limit of the resolution.

`GET` took 1.10 to 1.12 times as long as in 9d4fcc2 in four series. `SET` took 1.05 times as long in the two series without outliers.

| Part, in ns per request from `perf` | `SET`: 9d4fcc2, now | `GET`: 9d4fcc2, now |
|---|---|---|
| Kernel | 334, 342 | 168, 180 |
| Prefetching | 51, 61 | 41, 45 |
| Reading the clock | 32, 33 | 32, 30 |
| Everything else | 492, 523 | 181, 207 |

Two newer features explain a part. Each was switched off in one series, whose `SET` ratios were noisy.

| Setting, against the default | `SET` | `GET` |
|---|---|---|
| `log.read_mode = "lease"`, so no read confirmations | 1.02 (0.93-1.06) | 0.94 (0.92-0.99) |
| `server.compression = false` | 0.97 (0.92-1.04) | 0.98 (0.94-1.06) |

The compressor's background scan had 1 to 2% of one `GET` profile. The following changes are cumulative, and are compared with the unchanged build.

| Change | `SET` | `GET` |
|---|---|---|
| The key lookup and the hash tag inlined, no copy of `GET`'s view, and no offered LSN read for a write | 0.99 | 0.99 |
| The parser and the command lookup inlined | 1.01, 1.05, 0.99 | 0.98, 1.00, 0.98, 0.98 |
| The gate's marks prefetched before they are written and released | 0.99 | 0.98, 1.00 |
| Over 2 KiB of replies swapped into the socket's buffer instead of copied | | 1.00 |
| The previous request's command reused if the name repeats | | 0.99 |

None is in the code. The first two together probably save 1 to 2% of `GET`, and the others gained nothing. I had expected lost inlining to be the main cause, and it is not.

Feed messages of 64 KiB instead of 8 KiB, on top of the third row, left `SET` at 0.99 on the primary, so 8 KiB stays. Replicas and log nodes were not measured.
