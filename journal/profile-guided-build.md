# A profile-guided build by default

This supersedes the optional `scripts/build-profiled` of [commit-path.md](commit-path.md), which trained no endpoint and no log node.

## Problem

At the peak through endpoints, a worker spends 59% of its time in user space. The 110 hottest instructions have only a quarter of those samples, and no function but `memmove` has 3%.
Within 100 ms a data node executes code in about 2 MiB of pages. No change of one function can gain much in such a profile.

## Measuring CPU time in a loop that adapts

A busy loop fills spare time with smaller batches, so its CPU time says nothing. A preloaded library therefore made each worker spin until the next multiple of 400 or 500 µs
before its `epoll_pwait2`, and answered the polls between sends with no events. `perf` samples outside that library are then the work at a fixed batch size.

On a busy machine, two such runs differed by 10%. So the three data nodes of one cluster ran three executables, their workers changed cores every 120 ms, and three runs rotated the
executables over the sites. That resolves about 2%. Those runs have 30 shards, two workers for each node, and 450,000 to 600,000 operations/s.

## Result

| | `-O2` | With the profile, and link-time optimization |
|---|---|---|
| User time for each operation, idle machine, 1.4 M operations/s on 64 shards (µs) | 5.72 | 5.06; 5.09 |
| The same with three executables in one cluster, busy machine (µs) | 5.15, 4.93, 4.91 | 4.66, 4.46, 4.60 |
| The peak on a slow host, 4 s: write p50 (ms) | 7.5, 157, 7.0 | 6.5, 5.8, 5.6 |
| Its write p99 (ms) | 120, 344, 106 | 13.6, 10.5, 17.8 |
| 250,000 unpipelined operations/s on that host: write p50; p99 (ms) | 3.64; 7.8 | 3.38; 5.2 |
| A clean build of `keelkv` on 32 cores (s) | 91 to 116 | 187 and about 200, of which 12 are the training and 20 the link |

**The gain is 9 to 12% of the user time, and I had expected 25%.** Much of the flat profile is therefore data that misses the cache, and not code.
It still decides whether the busiest worker of a slow host keeps up.

These are from a second, faster idle host. The left column has no [huge pages for buffers](huge-pages-for-buffers.md) either, and both loads on one worker ran once, for 2 s.

| | Neither change | Both |
|---|---|---|
| The peak, 4 s: write p50; p99 (ms) | 5.24; 9.2 | 4.26; 5.8 and 4.59; 6.5 |
| Pipelined `SET` on one worker, 2 million keys (thousands/s) | 1,027 | 1,192 |
| Pipelined `GET` | 2,017 | 2,226 |

`bench/command_families.py` has mostly commands that the training omits. Its 174 figures took 0.89 times as long with the profile, in the geometric mean of one run on a busy machine.
The worst ratios, up to 1.5, were within that run's noise, since Valkey's own figures differed as much.

Two further options:

- With a profile, GCC inlined many copies as `rep movsq`, which had 2.6% of the user samples. `-mstringop-strategy=libcall` leaves them to glibc. The second table has it, and it was not measured alone.
- A limit of 99% for hot blocks, without unrolling, peeling, tracing and vectorizing, halved the hot code to 0.5 MiB. The peak took 4.49 µs against 4.53, `SET` reached 1,218 and `GET` 2,054. It was not kept.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where does the profile come from? | Each build records it. | A committed profile is binary, and outdated by the next edit. |
| Which code is compiled twice? | The ten modules that requests pass through, which take about half of the compile time | All: the commands of the command line and the controller gain nothing. |
| How are the two passes arranged? | As targets of one Ninja graph, so the tests compile meanwhile | Two configurations of a second directory, which share no object with the first. |
| What if the training fails? | A warning. Code without a profile is optimized as before. | Failing the build where ports or a loopback interface are missing |
| A post-link optimizer, such as BOLT | Not tried | It needs no second compilation, but inlines nothing, and adds LLVM to the build. |

The training uses numbers of requests, not durations, so a busy machine gives the same proportions. Two builds still get slightly different executables.
GCC optimizes a block for size unless it is among those with 99% of all executions. The polling loops would take much of that, so the limit is 99.9%.

## Traps

- GCC 12 derives the name of a profile, and the IDs of static functions, from the object's path. Both passes therefore get the same `-dumpbase`.
- A log node ends with `_Exit()`, which writes no profile. Only the training executable wraps that function.
- In CMake 3.25, `$<TARGET_OBJECTS>` includes the precompiled header, which the linker refuses.
