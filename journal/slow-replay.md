# Replaying a slow record

## Problem

A script, a blocking command or a command with many keys runs on the primary's offload thread, and is logged as one ordinary record. Replicas applied it on their
worker, which stalled all its other shards. The size of a record says little: removing 2.5 million ranks takes a few bytes, and so does a
`SETBIT` that has to duplicate a shared string of 500 MB. The tests of work limits measured only the primary.

## Options

| Way | Outcome |
|---|---|
| Log such requests as record groups | Not built. A group needs its keys in advance, and does not help with logs that exist already. |
| Let the primary flag slow records | Not built. It is a new format, and whether a string is shared differs between copies. |
| Parse each record first to estimate its cost | Not built. Every small record would be parsed twice, and the cost of an effect depends on the earlier ones. |
| Make the expensive primitives resumable | Not built. Each needs its own steps, and reads must not see half a record anyway. |
| Count work during the replay, and pass the rest of the record to the offload thread | Chosen. The shard already knows how to defer reads and log events while another thread has its database. |

The limit is about 6 ms of estimated work, eight times that of a request, because pausing the feed discards the entries in flight. Bytes do not count: passing a large value to
another thread would copy it, which costs as much as applying it.

On the primary, a partial write now reports the bytes that it must duplicate as work. It then runs on a fork, on every copy.

## Results

`bench/worker_stalls.py` reports the slowest `PING` on each copy's worker, in milliseconds. These are single runs on a 32-core machine at a load of about 60 to 80, so
about 10 ms is noise. The sorted set has 6 million members.

| Command | Primary, 0.2.0 | Primary | Replicas, 0.2.0 | Replicas |
|---|---|---|---|---|
| A script removes 2.5 million ranks | 4 | 7 | 485 | 7 |
| `BZMPOP` of 2.9 million members | 6 | 2 | 463 | 10 |
| `COPY` after removing 1.4 million members | 115 | 4 | 163 | 4 |
| `COPY` and `SETBIT` on 500 MB | 334 | 4 | 489 | 8 |
| `MSET` of a million new keys | 117 | 150 | 383 | 38 |
| The same again | 350 | 140 | 819 | 28 |

A second run gave 123 and 73 ms for the first `MSET`. Nothing changed for it on the primary, so the differences there are noise. Its worker spends about 280 ms on
the request, in several iterations: a fifth in parsing, and the rest in copies, page faults, finding the slots and freeing the old entries at the commit. No single step dominates,
and this remains. So does the undo of a large uncommitted record on a primary that is deposed. [large-requests.md](large-requests.md) addresses both.
