# Pacing slot moves

## Problem

Resharding was correct on its first run, and slow for everyone else: with 0.94 GB under 100,000 game
requests a second, going from 4 to 8 to 4 shards made requests wait up to 490 ms. The goal is 50 ms.

The freeze was the obvious suspect, but it cannot explain a write p99 of 300 ms: it covers at most
1/32 of the slots per move. The timeline showed the delay throughout the transfer. Each move kept 4 MiB
in flight, in chunks of 256 KiB, and the target's worker applies whatever has arrived before it
returns to its clients. So do the target's replicas, on workers that run other shards' primaries.

## Options

| Option | Verdict |
|---|---|
| A configured rate in bytes per second | Not built. The right rate depends on the machine and the data type, and bursts remain. |
| A small window | Chosen. Work queued ahead of a client is bounded by construction, and a busy target slows the source by itself. |

`bench/scaling.py reshard-game` on a dedicated 32-vCPU EPYC guest, three runs each. The two rows come
from different sessions and commits, not from alternating runs, and the first had four generator
threads instead of two.

| | Grow | Shrink | Write p99 | Slowest request |
|---|---|---|---|---|
| 4 MiB window, 256 KiB chunks, 4 moves at once (fba4388) | 3.1-3.9 s | 5.2-5.6 s | 224-348 ms | 405-490 ms |
| 256 KiB window, 64 KiB chunks, one move per data node (ad3b90f) | 8.1-8.4 s | 11.5-11.9 s | 14-21 ms | 43-103 ms |

On a busy shared machine, with 30,000 requests a second, the window and chunk size without the limit
on moves took the slowest request from 777 ms to 35 and 104 ms. Snapshots were on in the first of those
runs and off in the others, so that only suggests that the window is most of the gain. The limit was
not measured alone.

Moves now take a little over twice as long. One sorted set moves at 37 MB/s, so by extrapolation half
of a 31 GB shard takes about seven minutes, with shards on different nodes moving in parallel.

The slowest request is still above 50 ms in two runs of three, and has not been profiled. The imported
data makes the target's log due for a snapshot during the move, which is the first thing to rule out.

## Wrong measurements

- The first leaderboard experiment doubled the shard count until the sorted set moved, and ran out of
  ports. The set was in slot 0, which the lowest shard never gives away. It now loads two sets.
- With 512 shards, the outage after a site's loss first read 535-724 ms, while the logs of another
  run showed all 171 elections ending within 40 ms of each other. The generator reports the longest
  gap between two writes of one thread to one shard, and the game mix gave each such pair about eight
  writes a second. With uniform writes it is 354-380 ms.
- One of the three leaderboard runs was cut off by the 60 s limit of the measuring command, which the
  other two also came close to, and has no result.
