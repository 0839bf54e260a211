# Loading a snapshot over many connections

At [real size](real-size.md), a snapshot of 5.9 GB took 30 to 116 s to load. That entry blames one connection of 70 MB/s. There were in fact four, one for each loading thread, but each
thread requested a section of 256 KiB only after it had loaded the previous one. The round trip, the log node's disk and the transfer therefore never overlapped.

A load now keeps one read in flight for every 32 MiB of the snapshot, and at most 32, each on its own connection. If the copy's own site has no snapshot, it reads from both other sites.
Pipelining on the four connections would have hidden the round trip, but not a limit per connection. Larger requests are not possible, because a partition's sections are not adjacent.

These are seconds to load 50,000 JSON players (2.5 GB) on an idle 32-core machine, with 16 loading threads. Release 0.2.0 has no compression in memory, so the first row shows mostly the gain of that.

| Source | Now, from 469 MB | Release 0.2.0, from 627 MB |
|---|---|---|
| The copy's own site | 0.47, 0.45, 0.44 | 1.62, 1.59, 1.65 |
| Other sites, with a round trip of 2 ms | 0.50, 0.49, 0.48 | 2.57, 2.60, 2.53 |
| The same, with the site's traffic delayed by another 9 ms | 2.63 | 13.31 |

A snapshot of this size gets no more reads than it has threads, so the other rows show only the second source. At the first row's rate, the CPU time of a 31 GB shard is at most 90 core-seconds.

The window shows with four loading threads, as on the machines of the real-size run. These times are for a snapshot of 596 MB on a busy machine, so only the last row, which waits for the network, is reliable.

| Source | Now | Before |
|---|---|---|
| The copy's own site | 3.6, 5.2, 2.7 | 6.4, 7.5, 5.7 |
| Other sites | 1.6, 1.8, 1.9 | 6.1, 5.7, 6.4 |
| Other sites, delayed by another 9 ms | 4.2 | 22.0 |

In a later [run at real size](real-size.md), a site's snapshots loaded in a median of 34 s and at most 89 s.
