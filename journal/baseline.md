# The baseline

The baseline is commit `d197716`. It is the first that runs the game workload on 64 shards in three
copies and has the fault tests with checked histories, the stock client tests and the simulator.
Snapshots and the controller were written in parallel with the core, so it has those too. The data
structures and the event loop were designed for speed from the start, so later gains are small.

    git worktree add ../baseline d197716 && make -C ../baseline
    KEELKV_BUILD_DIRECTORY=$PWD/../baseline/build bench/compare --keelkv-only --seconds 3

One run of 3 s per figure, on an otherwise idle 32-vCPU EPYC guest. The other column is commit
`c160bd9`, measured on the same machine.

| Measure | `d197716` | `c160bd9` |
|---|---|---|
| Write p50, one connection; its floor | 2.82 ms; 2.46 ms | 2.69 ms; 2.39 ms |
| Writes/s, one shard, 1,000 unpipelined connections | 70,300 | 74,100 |
| The same per CPU-second | 46,000 | 48,500 |
| SET/s, pipelined | 473,000 | 624,000 |
| GET/s, pipelined | 1,500,000 | 1,590,000 |
| ZADD/s, 5 million members | 350,000 | 375,000 |
| ZREVRANK/s | 1,110,000 | 1,120,000 |
| Game workload on 64 shards at 1.8 million operations/s: wrong answers and errors | 0 | 0 |
| Its write p50 and p99; floor p99 | 10.6 and 24.6 ms; 2.72 ms | 7.21 and 19.4 ms; 3.02 ms |
| Its server cores | 13.9 | 16.0 |
| At 100,000 operations/s: write p99 and server cores | 15.7 ms; 10.8 | 14.4 ms; 11.3 |

## What the first measurements taught

- **The 64-shard cluster is bound by wake-ups, not by work.** A load 18 times higher took only 1.4
  times the CPU. In both runs the host made the guest's CPUs wait for about 80 s in all, against
  under 1 s in the one-shard runs, and the generator lagged by 0.7-3.5 ms at p99 on its own cores.
- **The benchmark first reported outages of seconds that had not happened.** It measured the gap
  between writes per thread and shard, and a thread writes rarely to a shard at the edge of its
  range. The gap is now per shard.
- **Valkey's `WAITAOF` takes a second on an otherwise idle connection** (p50 986 and 1,010 ms with
  `appendfsync always` on its replicas), but 76 ms at p99 under 1,000 connections. So durable Valkey
  is no reference for one connection, and its rate leaves out the end of each run.
- **TLS first measured 30 times slower than plain TCP.** The 500 handshakes ran on the worker and
  stalled it for 1.5 s. They now run on background threads.
