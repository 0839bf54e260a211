# The figures of version 0.5

These are all runs, in order, on two fresh 32-vCPU EPYC guests, with default builds (profile-guided) and default settings. Both releases used the new generator and relay.
The rows are those of `bench/variants.py`, with latencies in ms:

`label k/s | write p50 p99 p99.9 max | read p50 p99, clean p99, hot p99 | lag p99, floor p50 p99 | cores: data log relay generator steal | errors | MB/s between sites`

## 0.4.0 (94a390d5) alternating with 0.5.0 (1271a6e8)

`peak` is `scattered` for 60 s, and `u168` and `u250` are `unpipelined` for 15 s. The old release and `site168` use `-site`, and the new one `-cluster`. `large` and `storm` ran for 8 s, without those suffixes.

```
old peak 1802|12.98 159.38 872.42 3537.71|12.32 377.49 27.53 29.62|2.88 2.49 2.75|11.86 1.83 3.82 7.91 1.69|0|406
old u168 168|4.26 9.04 12.45 19.54|2.69 6.75 6.75 6.82|0.82 2.42 2.56|9.99 2.38 3.91 7.87 1.80|0|43
old u250 250|3.21 9.44 13.89 24.97|2.56 6.75 6.62 6.88|0.39 2.49 2.69|11.24 2.64 3.97 7.96 0.52|0|64
new peak 1800|4.78 10.49 16.38 45.17|4.72 10.49 10.09 10.22|0.08 2.49 2.72|12.08 3.21 3.99 7.99 0.24|0|490
new u168 168|2.79 4.92 7.34 15.02|2.23 2.88 2.88 2.95|0.06 2.42 2.59|12.05 3.07 3.99 7.99 0.09|0|50
new u250 250|2.92 4.13 5.83 10.09|2.36 3.21 3.21 3.24|0.08 2.42 2.56|12.05 3.08 4.00 7.99 0.01|0|73
old peak 1800|11.01 28.57 37.22 96.62|10.35 28.05 22.81 22.54|1.39 2.49 2.72|12.04 1.89 3.97 7.99 0.59|0|407
old u168 168|3.15 5.18 7.14 12.78|2.52 3.80 3.77 3.83|0.08 2.46 2.62|10.74 2.87 3.99 7.98 0.22|0|45
old u250 250|3.11 4.26 7.67 20.35|2.52 3.64 3.64 3.67|0.08 2.42 2.59|11.37 2.86 4.00 7.99 0.01|0|65
new peak 1800|3.54 4.92 7.34 17.30|3.54 4.92 4.92 4.92|0.06 2.36 2.62|12.08 3.23 4.00 8.00 0.00|0|499
new u168 168|2.59 3.15 3.96 16.87|2.16 2.56 2.56 2.59|0.05 2.39 2.52|12.05 3.08 4.00 7.99 0.00|0|50
new u250 250|2.72 3.44 3.93 9.87|2.29 2.88 2.85 2.88|0.06 2.42 2.52|12.03 3.08 4.00 7.99 0.00|0|72
old peak 1800|6.42 18.35 25.95 45.26|5.90 18.09 14.42 13.89|1.20 2.36 2.46|12.07 2.20 4.00 7.99 0.00|0|423
old u168 168|2.79 3.44 5.24 17.82|2.33 2.88 2.88 2.88|0.05 2.42 2.56|9.96 2.83 4.00 7.99 0.00|0|44
old u250 250|2.88 3.90 5.83 13.67|2.42 3.28 3.28 3.31|0.06 2.39 2.59|11.01 2.91 4.00 7.99 0.00|0|65
new peak 1800|3.60 4.98 7.60 14.61|3.60 4.98 4.92 4.92|0.07 2.39 2.56|12.08 3.22 4.00 8.00 0.00|0|496
new u168 168|2.56 3.11 3.93 6.48|2.16 2.56 2.56 2.56|0.05 2.36 2.49|12.04 3.07 4.00 7.99 0.00|0|50
new u250 250|2.72 3.41 3.87 13.61|2.29 2.88 2.88 2.92|0.06 2.42 2.52|12.03 3.08 4.00 7.99 0.00|0|73
old large 300|2.88 4.72 7.67 13.48|0.39 3.44 0.93 0.93|0.05 2.39 2.52|7.86 3.29 3.00 4.00 0.00|0
old storm 100|2.82 3.31 4.85 8.29|2.72 3.21 0.70 0.69|0.05 2.42 2.52|0.98 0.53 2.66 8.00 0.00|0
new large 300|2.95 5.18 7.01 11.86|0.38 3.70 0.92 0.92|0.06 2.42 2.59|9.08 3.47 3.00 4.00 0.01|0
new storm 100|2.75 3.24 5.51 8.15|2.65 3.18 0.81 0.79|0.05 2.42 2.59|0.92 0.50 2.62 8.00 0.00|0
new site168 168|2.79 3.67 4.78 9.13|2.26 2.79 2.79 2.82|0.05 2.46 2.59|12.03 3.08 4.00 7.99 0.03|0|44
old large 300|2.98 5.70 8.39 16.86|0.44 4.00 1.13 1.15|0.10 2.42 2.62|8.35 3.31 3.00 4.00 0.01|0
old storm 100|2.85 3.28 4.00 5.48|2.72 3.24 0.68 0.69|0.05 2.42 2.52|0.97 0.53 2.64 8.00 0.00|0
new large 300|3.01 5.77 12.32 21.01|0.41 4.19 0.98 1.00|0.07 2.39 2.59|9.81 3.48 3.00 4.00 0.03|0
new storm 100|2.82 3.41 5.18 8.07|2.72 3.24 0.75 0.78|0.05 2.49 2.65|1.00 0.54 2.61 8.00 0.00|0
new site168 168|3.08 6.95 11.67 23.77|2.29 3.24 3.18 3.41|0.08 2.52 2.75|12.02 3.05 3.98 7.97 0.36|0|45
```

The old release met more steal, so its medians overstate the gain. Without steal, the peak's write p99 is 18.4 ms against 4.9 and 5.0.

## 0.5.0 (c5656a42) and Valkey 9.1.0

`long` is the peak for 600 s, with `BENCH_TIMEOUT_S` raised to 800. `crash` ran for 10 s, and `multi`, `tls` and `valkey` for 15 s.

```
multi 9|6.62 9.31 12.45 19.59|2.65 16.25 17.04 4.98|0.03 2.46 2.65|10.22 3.13 4.00 2.00 0.01|0|88
tls 1828|6.49 245.37 587.20 1096.77|6.49 243.27 14.16 14.81|0.16 2.49 2.65|12.04 3.35 3.99 7.96 0.01|0|486
crash 1029|4.16 6.42 27.53 45.46|4.16 6.42 5.77 6.03|1.52 2.46 2.62|6.86 2.18 3.43 8.00 0.00|2573382
valkey 1800|0.36 4.46 7.01 15.75|0.36 4.65 3.64 3.64|0.07|7.96 0.00 0.00 8.00 0.00|0
long 1800|5.64 2617.25 4194.30 4877.17|5.64 3053.45 17.04 35.65|1.06 2.49 2.65|11.53 2.88 3.75 7.89 1.99|0|493
multi 9|10.22 19.66 26.74 42.98|3.51 29.10 31.72 10.75|0.46 2.52 2.69|8.75 3.06 3.87 1.97 2.21|0|86
tls 1645|687.87 2147.48 2483.03 2526.89|721.42 2181.04 1728.05 2281.70|4.65 2.52 2.69|10.20 2.23 3.34 7.69 5.29|0|463
crash 1058|41.42 297.80 339.74 417.40|39.32 293.60 116.39 76.55|2.42 2.52 2.82|6.24 1.47 3.19 7.89 2.57|2431610
valkey 1801|1.64 4.98 9.70 19.23|1.65 5.11 3.96 4.13|0.08|8.82 0.00 0.00 7.98 0.06|0
multi 9|10.35 22.54 33.55 47.68|3.54 29.62 33.55 11.93|0.45 2.49 2.72|8.76 2.98 3.87 1.97 2.22|0|87
tls 1675|1493.17 2650.80 2885.68 3022.19|1509.95 2717.91 2315.26 2751.46|4.00 2.46 2.72|10.19 2.19 3.32 7.65 5.31|0|469
crash 1052|25.95 144.70 186.65 238.45|25.95 144.70 46.66 41.42|2.33 2.49 2.72|6.36 1.51 3.26 7.89 2.32|2461820
valkey 1800|1.49 5.70 10.22 33.93|1.51 5.77 4.26 4.26|0.09|8.80 0.00 0.00 7.98 0.06|0
large 300|5.51 22.54 57.15 83.96|1.16 17.04 5.44 5.70|1.93 2.46 2.62|8.07 3.39 2.91 3.83 3.96|0
storm 100|2.92 4.39 6.49 9.49|2.79 4.13 1.47 1.52|0.07 2.49 2.75|1.06 0.55 2.59 7.99 0.17|0
site168 168|4.39 23.86 78.64 146.29|2.33 15.73 15.07 17.56|1.05 2.52 2.69|11.81 2.88 3.72 7.88 1.77|0|45
```

- **The long run.** Each second's write p99 was 5.4 to 47 ms until about second 370, rose to 4.8 s, and was 20 to 550 ms in the last two minutes. Its median was 11.7 ms. The later runs on fresh clusters also had steal, so the host is the likely cause. Steal was not sampled for each second, and a cause in the server is not excluded.
- **The crash.** The last of 21 elections ended after 16, 25 and 15 ms. The errors are about a third of 5 s of load, which fits the clients of the site that lost its only endpoint; they were not counted by site. The timeline has 4 to 5 samples without a write after the 10 s, which lower the rate.

## The long run again

The first run of 10 minutes fell behind after six, which a timer in the server could have explained as well as steal. So the peak ran once more, at 4822e25e on another guest, with steal, memory and disk use sampled each second.

| Steal (cores) | Write p50; p99; p99.9; maximum (ms) | Median of the seconds' p99, for each 30 s (ms) | Worst second's p99 (ms) | Errors |
|---|---|---|---|---|
| 0.14 in the first 30 s, then at most 0.03 | 4.33; 7.73; 14.9; 108 | 8.05 at first, then 5.85 to 7.3 | 48 | 0 |

Nothing changed at six minutes, and memory and disk use stayed level, so the host remains the likely cause. This run does not confirm 5 ms either: its median write took 4.3 ms, against 3.5 and 3.6 in the two best runs of 60 s.
