# Compressing idle values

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
