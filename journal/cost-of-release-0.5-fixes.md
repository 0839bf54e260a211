# The cost of the split request path, the witness and the other fixes

Release 0.4.0 and dc9f4f5c alternated three times on an idle 32-vCPU EPYC guest, with default settings and the generator of 0.4.0. No request failed. The floor's p99 was 2.6 to 2.8 ms.

```sh
python3 bench/variants.py --seconds 15 scattered:peak-site,bench.players=200000,bench.scatter_slots= \
    many:density-site,shards=64,bench.connections=10752,bench.players=200000,bench.scatter_slots= direct:peak,bench.players=200000
python3 bench/variants.py --seconds 4 writes:writes
```

| Load | Measure | 0.4.0 | Now |
|---|---|---|---|
| Peak, three sites, keys of all slots | Write p99 (ms) | 28.3, 28.3, 23.1 | 33.0, 21.8, 23.1 |
| | Write p50 (ms) | 12.7, 10.9, 8.2 | 9.7, 9.8, 10.4 |
| | Steal (cores) | 1.1, 0.1, 0 | 0.1, 0, 0 |
| 168 k/s from 10,752 unpipelined connections | Write p99 (ms) | 7.9, 4.7, 3.7 | 4.5, 4.2, 3.8 |
| | Steal (cores) | 1.0, 0.1, 0 | 0.1, 0, 0 |
| Peak, partitioned clients without delay | Write p99 (ms) | 5.9, 4.5, 4.5 | 5.0, 4.5, 4.5 |
| Writes to one shard | Thousands per second | 267, 278, 297 | 259, 293, 277 |
| | Write p99 (ms) | 4.9, 4.7, 4.7 | 5.6, 4.7, 5.2 |

The servers' cores differ by at most 0.6. Every range overlaps, so these runs show neither a gain nor a loss. The saturated shard's p99 may be half a millisecond higher, which three runs cannot decide.
[request-path.md](request-path.md#measurements) has the CPU time of one request.
