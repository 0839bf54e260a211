# The figures of version 0.3

These are all the runs behind [performance.md](../docs/performance.md) that no other entry has. They supersede the last table of [commit-path.md](commit-path.md).

## Method

Each of two series ran on a fresh, idle 32-vCPU EPYC guest. The servers alternated in rotating order, with the same generator and relay, except that bce800a kept its own relay for the silent site and unpipelined `GET`.
A cell lists its runs in order. Brackets hold the cores of steal, where that was 0.2 or more. The floor's p99 was 2.5 to 2.8 ms. No row without a fault reported an error.

`storm` followed `density` on one cluster, and the saturated `hot` followed the one with a fixed rate. Valkey 9.1 had nine shards in `peak` and `large`.

## Commit b8f6f88

The peak had 200,000 players, or 100,000 for faults and capacity. The first three scenarios ran for 3 s, and the others for 1 or 2 s. Latencies are write p99 in ms unless named.

| Scenario | 0.3 | bce800a | 9d4fcc2 | d197716 | Valkey |
|---|---|---|---|---|---|
| `peak` | 4.78, 5.24, 4.39 | 5.31 [0.2], 4.92, 4.92 | 5.96 [0.2], 4.92, 4.46 | 5.24, 5.37 [0.2], 4.72 | 0.61, 0.61, 0.48 |
| `density`, 100,000 players | 4.26 [0.5], 3.11, 3.83 [0.2] | 4.26 [0.3], 3.41, 4.00 [0.3] | 7.01 [1.6], 3.18, 3.93 [0.2] | 6.23 [1.6], 3.21, 3.44 | 0.29, 0.27, 0.52 |
| Its read p99 | 1.65, 0.54, 1.11 | 1.43, 0.76, 1.34 | 2.16, 0.27, 0.50 | 2.02, 0.31, 0.39 | 0.29, 0.25, 0.56 |
| Its cores | 9.6, 8.8, 8.9 | 8.2, 8.4, 8.2 | 6.8, 7.2, 7.1 | 8.1, 8.0, 8.2 | 3.9, 3.6, 3.9 |
| `storm` | 3.47, 3.57, 3.67 | 8.39, 6.49, 6.42 | 8.39, 9.04, 9.44 | 30.93, 8.91, 10.22 | 2.75, 3.05, 3.01 |
| Its cores | 1.9, 1.7, 1.7 | 2.1, 1.8, 1.8 | 1.7, 1.3, 1.5 | 1.6, 1.3, 1.5 | 0.7, 0.6, 0.7 |
| `large` | 5.31, 5.96, 7.01 | 5.64, 5.83 [0.2], 6.95 [0.5] | 5.51, 11.27 [2.2], 6.95 | 5.44, 6.75 [0.5], 5.70 | 0.35, 0.40, 0.36 |
| `mix64k` | 116, 161, 131 | 166, 273, 268 | 696, 671, 562 | 570, 1,023, 579 | 2.5, 2.4, 2.2 |
| Its thousands per second | 20, 20, 20 | 21, 17, 16 | 9, 8, 11 | 9, 9, 8 | 167, 174, 162 |
| Capacity of nine cores, thousands per second | 245, 245, 332 | Below 89 in each | | | 2,169, 1,771, 2,656 |
| `snapshots` | 5.18, 6.29 [0.3], 5.18 | 6.03, 7.93 [0.5], 7.93 [0.2] | | | |
| The same cluster before them | 4.26, 5.44, 4.65 | 4.39, 5.96, 4.72 | | | |
| Its slowest write | 7.4, 13.5, 8.1 | 10.2, 11.7, 15.0 | | | |
| Its growth of RAM, % | 7.2, 6.6, 5.9 | 8.7, 7.5, 7.0 | | | |
| Write outage after a crash | 38, 40 [0.3], 36 | 49, 54 [0.3], 48 | | | |
| After a site goes silent | 155, 156, 141 | 159, 157 [0.2], 150 | | | |
| In a handover | 23, 36 [0.3], 21 | 29, 30, 34 | | | |
| `single`: p50 above the floor | 0.14, 0.04, 0.17 | 0.17, 0.23, 0.20 | | | 0.03, 0.03, 0.04 in all |
| Read p99 of constantly written keys | 0.46, 0.40, 0.51 | 1.61, 2.05, 2.72 | | | 0.82, 1.18, 0.18 |

These direct clients had about 500 failed requests in a crash and 5,800 with a silent site, in both versions, and none in a handover.

## Commit 5869e5d

Its source code equals that of b8f6f88. Later fixes to elections, expiry and large commands are not measured.

| Scenario | 0.3 | bce800a | 9d4fcc2 | d197716 | Valkey |
|---|---|---|---|---|---|
| `peak`, 500,000 players; 60 s for 0.3, otherwise 3 s | 6.49 [0.3], 4.92, 4.26 | 4.52, 4.72, 4.98 | | | 0.50, 1.43, 0.57 |
| Its p99.9 | 9.57, 7.21, 6.23 | 5.77, 7.73, 6.23 | | | 1.72, 14.29, 1.85 |
| Its cores | 14.5, 14.6, 14.4 | 14.8, 14.7, 14.8 | | | 6.7, 7.1, 6.4 |
| `hot` at 280,000/s, 1 s | 289, 226, 235 | 336, 319, 415 | 285, 78, 133 | 398, 344, 432 | |
| `hot`, saturated, 2 s | 6.82, 7.14, 6.88 | 8.19, 8.00, 8.65 | 8.78, 6.75, 6.95 | 8.39, 7.14, 7.41 | 6.09, 5.77, 5.44 |
| Its thousands per second | 331, 326, 297 | 293, 305, 286 | 291, 340, 366 | 288, 359, 317 | 192, 220, 229 |
| `writes`, 1 s | 5.57, 4.00, 4.59 | 8.32, 7.60, 12.19 | 6.16, 7.86, 5.37 | 6.09, 6.55, 8.39 | Durable: 134, 947, 293 |
| Its thousands per second | 263, 280, 280 | 137, 164, 143 | 215, 193, 232 | 208, 212, 176 | Durable: 54, 22, 48 |
| Pipelined `SET`, thousands per second | 921, 997, 996 | 1,087, 997, 997 | 1,088, 997, 997 | | 630, 629, 629 |
| `GET` | 1,709, 1,709, 1,992 | 2,392, 1,993, 1,993 | 2,392, 1,993, 1,993 | | 997, 797, 919 |
| `ZADD`, 2 million members | 477, 466, 501 | 458, 467, 476 | | | 165, 163, 164 |
| `ZREVRANK` | 1,339, 1,474, 1,416 | 1,408, 1,504, 1,277 | | | 339, 290, 326 |
| Unpipelined `GET`, thousands per CPU-second; the echo server had 88, 88, 94 | 57, 61, 60 | 73, 75, 75 | | | 81, 83, 80 |

With clients in three sites, the peak had 200,000 players and density 100,000. The first run of each with site addresses lasted 60 s, and all others 2 s.

| | 0.3, site addresses | 0.3, direct | bce800a | d197716 |
|---|---|---|---|---|
| Peak: write p50 | 4.52, 4.13, 4.26 | 6.29, 6.03, 5.64 | 6.95, 5.90, 6.16 | 7.41, 6.16, 6.75 |
| Write p99 | 9.83 [0.2], 7.27, 8.06 | 10.22 [0.4], 8.65, 8.52 | 11.80 [0.9], 8.91, 9.96 | 15.34 [1.0], 12.45, 12.98 [0.3] |
| Cores | 14.7, 14.9, 14.6 | 14.1, 14.5, 14.3 | 13.0, 14.0, 13.6 | 12.7, 13.4, 13.2 |
| Density: write p50 | 2.95, 2.85, 2.85 | 4.72, 4.72, 4.78 | 4.98, 4.92, 4.92 | 4.92, 4.92, 4.85 |
| Write p99 | 5.77 [0.4], 3.57, 3.51 | 5.51, 5.31, 6.03 | 5.64, 5.57, 5.51 | 6.23, 5.90, 5.77 |
| Cores | 12.2, 12.2, 12.1 | 9.9, 9.0, 9.5 | 8.6, 8.7, 8.4 | 8.6, 9.0, 8.5 |

## Is anything slower than before?

- **Unpipelined `GET` serves a fifth fewer requests per CPU-second than in bce800a**, in every run. The cause was not traced. The removal of input batching is a suspect.
- **Pipelined `GET` is slower than in bce800a and 9d4fcc2**, by one 250 ms step of `valkey-benchmark` in the median. [request-cost.md](request-cost.md) measures 10 to 12% against 9d4fcc2.
- Density and `storm` take more cores than in the baseline, and density more than in any earlier version.
- `hot` at a fixed rate is worse than in 9d4fcc2. Every version had a backlog there, probably from its start, so one second says little about the steady state.
- The ranges of the peak, density, `large` and the saturated `hot` overlap those of earlier versions. No earlier version ran for 60 s here.
