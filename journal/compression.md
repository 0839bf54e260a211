# Compressing idle values

[compression-latency.md](compression-latency.md) supersedes the thresholds and figures here, and [bounded-expansion.md](bounded-expansion.md) the rules for lookups and field deadlines.

## The problem

By the sizing guide, the game needed 27 machines of 384 GB that keep three cores busy each, and nine of ten players are offline. On players of
50 KB, KeelKV took 1.13 bytes of memory per logical byte, about as much as a tuned Valkey. Nothing could have shown a gain, because the
generator's values were random.

## Data that is no easier than real data

`keelkv bench --workload players` generates records from 16 random schemas. The first calibration was too easy: with a dictionary, a JSON record
shrank 5.6 times and a Protobuf record 2.5 times. More unique IDs and wide numbers brought that into the range of public records.

| Records | One record, zstd level 3 | With a dictionary from other records |
|---|---|---|
| Generated JSON | 1.60x | 5.03x |
| Generated Protobuf | 0.96x | 1.81x |
| Public set 1: 53,527 JSON objects, 17.9 MB, from the npm packages `@wfcd/items` and `dotaconstants` and from OpenDota's test matches | 1.37x | 4.42x |
| Public set 2: 12,635 JSON objects, 5.9 MB, from the npm package `genshin-db` | 1.57x | 5.19x |

Each public set is every distinct object of 200 to 1,200 bytes in those files. They are mostly game content, not players' state. Players draw from them
repeatedly, so a dictionary can hold a few percent of its pattern's records, which flatters it. Set 1 informed the dictionary size. Set 2 was first opened
after the last choice. No public Protobuf records were tried.

## Codecs, levels, dictionaries and blocks

Compressed bytes per byte, for blocks of 5 KB unless stated. Speeds are for set 1 on a busy machine, and show only proportions.

| Codec | Dictionary | JSON | Protobuf | Set 1 | Compression, decompression (MB/s) |
|---|---|---|---|---|---|
| LZ4 | None | 0.435 | 0.686 | 0.516 | 249, 2,456 |
| LZ4 | 64 KiB | 0.323 | 0.554 | 0.315 | 262, 901 |
| zstd 3 | None | 0.277 | 0.558 | 0.365 | 105, 440 |
| zstd 1 | 32 KiB | 0.187 | 0.439 | 0.238 | 167, 656 |
| zstd 3 | 8 KiB | 0.175 | 0.433 | 0.259 | 145, 458 |
| zstd 3 | 32 KiB | 0.165 | 0.410 | 0.221 | 167, 557 |
| zstd 3, blocks of 1 KB | 32 KiB | 0.180 | 0.429 | 0.235 | 152, 556 |
| zstd 3, blocks of 16 KB | 32 KiB | 0.161 | 0.404 | 0.216 | 176, 713 |
| **zstd 3** | **64 KiB** | **0.166** | **0.404** | **0.201** | 272, 755 (CPU time) |
| zstd 3 | 110 KB | 0.167 | 0.401 | 0.184 | 151, 454 |
| zstd 5 | 64 KiB | 0.179 | 0.390 | 0.184 | 119, 780 (CPU time) |
| zstd 6 | 64 KiB | 0.163 | 0.381 | 0.179 | 67, 666 (CPU time) |
| zstd 9 | 32 KiB | 0.141 | 0.384 | 0.193 | 27, 454 |

LZ4 cannot reach a third of Valkey's memory. A dictionary saves 28 to 45% and is also faster, so one block per key loses little against larger blocks
that several keys would share. Level 6 would save 2 to 11% for four times the CPU, and that speed bounds a load into a nearly full node. The dictionary of
110 KB gains only on the set whose records repeat.

## Design

**Finding idle keys.** A timestamp or an LRU list would add bytes to every key. The flags byte had three free bits: one marks a compressed entry, and two are
an age that a pass raises. A lookup tests all three with one comparison, and writes only if the key had aged.

**Is a result still current?** The first idea was to compare digests, but a list's digest ignores the order of its elements. The age answers it instead: any
lookup resets it. `bug_compress_changed_key` removes that reset, and a test shows the lost swap.

**Reads.** Handlers keep pointers into a container across their own writes, so a temporary copy beside the table would have needed care in every handler. A
lookup instead swaps an ordinary entry into the table, and the end of the transaction swaps the compressed one back if nothing was written. No handler
changed. Decompression counts toward a request's work limit, so an `MGET` of many large idle keys leaves the worker.

**Rebuilding a container** took longer than decompressing it, since each insertion moved the packed array. Microseconds to open one idle key:

| Value | zstd alone | Element by element | In one step |
|---|---|---|---|
| String of 1 KB; of 6 KB | 1.8; 7 | 2.1; 8.3 | |
| List of 9 KB | 9.5 to 13 | 12 to 16 | |
| Hash of 17 records, 12 KB | 13 to 18 | 25 | 16 |
| Hash of 100 counters; of 1,500 | 2; 21 to 32 | 12; 315 | 10; 61 |
| Sorted set of 83 members | 4 | 19 | 6 |

**Size classes** wasted an eighth of each block. An entry now fills the class below with the block's head, and a second allocation takes the tail. By itself
that lowered the resident ratio from 0.378 to 0.360 for JSON.

**Snapshots** store blocks and dictionaries as they are. Logical snapshots were not built: at the speeds above, a shard of 31 GB would cost its worker
about 50 s of decompression for each snapshot, and each rebuild about 130 core-seconds of compression. Partitions load in parallel, so a block can precede its dictionary. It then
refers to a placeholder, which is cheaper than repeating every dictionary in every partition. A block stores its value's digest XOR its own checksum, so the existing digest check of snapshots detects a
damaged block without decompressing it, and at no extra bytes.

**Near the memory limit,** background threads are not enough, because a replica can replay faster than they compress and cannot refuse. Above 92%, whoever grows the
data compresses twice as much on the spot, as a garbage collector's mutators assist it. Without growth that costs nothing, so a node that is full of incompressible data is not slowed.
The batches in flight are bounded at about 1 MiB per worker. They take no reservation from the memory budget, which would refuse them exactly when they are needed.

**Not built: large values in blocks.** A value above 384 KiB or 2,048 elements stays uncompressed. Every container would need a second representation with random access. The game's values end at
256 KB, and its larger keys are leaderboards, which are never idle.

## Tests

`store_compress_everything` compresses each value as soon as it commits. The model test of the store, the comparison with Valkey, a checked history with crashes and a resharding, and the simulator
(750 seeds in one sweep) run with it, and every test with random thresholds draws a weaker form. 3.2 GB of players were loaded into nodes of 1 GiB, and went through a login storm with writes to random players,
scans of every key, a promotion, a rebuild and a resharding, with no error and at most 10% above the limit.

The simulator found one bug, only at seed 269. A fork that wrote a compressed key and undid the write got the compressed entry back. That entry was installed with an undo record, the next read replaced it, and a
rollback then followed a dangling pointer. Forks now keep what they expand, and expansion checks that no undo record points to the entry.

On a machine with three times as many runnable threads as cores, the load of more players than memory once got `OOM`: the background threads had no CPU time, and the assist began too late and
did at most 2 MiB per commit. It now starts at 80% if those threads are behind, and does up to 8 MiB. The load still failed in one of three runs: at 110 MB/s, it crossed the last 20% before
the paced passes had aged any key. Fast growth therefore starts the assist at 80% too. 13 loads in a row then passed. Far below the limit, starved threads still only delay compression: one run there ended at 0.885 instead of 0.502.
Another test showed that small values which gained too little before their pattern had a dictionary were never tried again. They now are, once.

## Memory

`bench/player_memory.py` loads one shard with default settings, writes six times to each player, and then keeps a tenth of them active for two minutes. The figures are resident bytes of the first data node per logical
byte, from one run each. Valkey 9.1 keeps every container in listpacks and defragments actively, and was measured with 1 GB.

| Records | Valkey | 1 GB of players | 3 GB of players |
|---|---|---|---|
| JSON | 1.170 | 0.361 | 0.303 |
| Protobuf | 1.178 | 0.543 | 0.502 |
| Already compressed | 1.176 | 1.131, before the change of size classes | 1.024 |
| Public set 1 | 1.175 | 0.399 | 0.344 |
| Public set 2 | 1.174 | 0.403 | 0.351 |

The targets were 0.38 for JSON and 0.58 for Protobuf. Public records miss it at 1 GB, where about 90 MB are not data: the executable, buffers, tolerated fragmentation, and the allocator's
metadata for the uncompressed peak.

## Latency and CPU

An idle 32-core machine, three alternating runs of 6 s, of which the first had up to six cores of steal. To reach a steady state that soon, `compress_after` was 2 or 3 s instead of 30 s, so keys
are compressed and expanded far more often than by default. Times are in milliseconds, and the floor's p99 was 2.5 to 2.9.

| Load | Compression | Write p99 | Read p99 | Data node cores |
|---|---|---|---|---|
| Players, 168,000/s, 30% for any player | Off | 10.8, 6.2, 6.0 | 5.2, 2.1, 0.8 | 8.5, 8.6, 7.1 |
| | On | 21.2, 6.1, 5.8 | 12.3, 2.9, 2.9 | 11.1, 10.2, 10.3 |
| Game, 168,000/s | Off | 17.8, 4.6, 3.8 | 9.4, 0.6, 0.6 | 7.2, 6.1, 6.2 |
| | On | 21.5, 5.6, 4.3 | 14.3, 2.5, 1.3 | 8.6, 10.0, 9.6 |
| Game, 1.8 million/s | Off | 7.9, 5.0, 4.5 | 7.2, 4.7, 4.2 | 11.5, 11.6, 11.4 |
| | On | 14.4, 7.5, 8.0 | 13.5, 6.8, 7.2 | 12.8, 12.7, 13.7 |

With 30% of the requests for any player, reads stay within the latency limit in the two quiet runs. Writes miss it with and without compression. A copy of 1 GB is rebuilt in 0.38 to 0.43 s instead of 0.79 to 0.85 s.

The game workload, whose values are small and nearly random, was clearly slower at that setting. One cause does not depend on it: a worker polled for a batch every 2 ms, found a key or two due, and submitted the next batch. Partial batches
now leave once a second, and values below 1 KiB age at half the speed. At the default of 30 s, with a quarter of the game's 168,000 requests a second offered on a busy machine, that lowered the compression threads of three nodes from 806 to 68
wake-ups a second, and from 0.080 to 0.024 cores. **The latency was not measured again after that change, nor at the default setting.**

It was measured later, at the default setting: over 60 s of the peak, write p99 was 6.2 ms with compression and 4.4 to 4.7 without ([commit-path.md](commit-path.md#the-result-against-version-02)).
