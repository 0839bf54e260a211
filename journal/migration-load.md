# The first load of a migration

This continues "Load rate and pause" in [migration-state.md](migration-state.md), which ended at 111 MB/s. The target of 200 MB/s is still missed.

## What the profile showed

A third of the time passed before the first write, because the snapshot was received whole. On the data nodes, about a quarter of the samples inserted hash fields
one at a time. Each insertion moves the earlier fields, and on a replica also updates the key's digest.

| Change | Detail |
|---|---|
| Load during the transfer | One thread finds the ends of parts of about 1 MiB as they arrive, and the others take the part that is farthest from those in progress. A reload still waits for the whole snapshot, because it deletes a usable copy. |
| Build a small hash at once | `RESTORE`, replay and snapshot loading collect the fields and pack them in one step. The LZF decoder also stopped appending byte by byte; that was not measured apart. |

## Measurements

Three alternating runs on an idle 32-core EPYC machine loaded 410 MB from three Valkey shards into 12 shards, with four workers on each node.
The import began a second after the cluster had started.

| Tool | Server | MB/s | CPU of the data nodes (s) |
|---|---|---|---|
| Before | Before | 95, 114, 128 | 32, 26, 22 |
| Loads during the transfer | Before | 133, 112, 138 | 25, 25, 23 |
| Before | Builds hashes at once | 126, 125, 127 | 18, 17, 15 |
| **Loads during the transfer** | **Builds hashes at once** | 153, 151, 154 | 16, 17, 16 |
| The same with 48 threads instead of 24 | The same | 138, 147, 158 | 19, 16, 17 |

The new server also had unrelated changes. `bench/live_migration.py`, which starts the import at once, gave 111, 123 and 133 MB/s some minutes later on the same machine,
and 146 MB/s for 1.6 GB from six shards. That difference was not explained. Its cutovers paused 100,000 writes/s for 81 to 113 ms.

## What remains

The guess that the workers were the limit was wrong: they are now busy for half of the load, and six workers gave 143 MB/s. Logs in tmpfs gave 126 to 146 MB/s.
Key counts that were sampled every 0.2 s show all shards pausing together, twice in a load, for 0.2 to 0.4 s. That points to the log nodes or to the allocation of memory, and was not traced.
Between those pauses the load runs at about 200 to 250 MB/s.

## The cost of the unused features

Callgrind counted the executor's instructions for one request with `build/request_meter`, in the normal build and in one without the tests for tracking, `MONITOR` and a migration.

| Request | Normal | Without the tests |
|---|--:|--:|
| `GET` | 1,741 | 1,720 |
| `SET` with `EX` | 3,679 | 3,658 |
| `HINCRBY` | 3,639 | 3,618 |
| `ZADD` | 4,973 | 4,952 |

That is 21 instructions. Parsing, replication and system calls are not in these counts, so the share of a whole request is below 1%.
