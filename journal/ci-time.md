# The duration of CI

## Problem

`.ci/run` took 36 minutes on 32 cores. Its stages ran one after another, and each needed either CPU time or waiting. About 23 of those minutes were CPU time of all cores, so overlap alone could not be enough.

## Less CPU time

The figures are CPU seconds for three sample files, on a busy machine, from one run each.

| Change | Before | After | Kept |
|---|---|---|---|
| Precompile the standard, fmt, Abseil and Boost headers | 5.2, 9.5, 7.7 | 5.2, 8.2, 5.5 | Yes |
| Also `-O1`; `-O0` | 5.2, 8.2, 5.5 | 4.0, 7.8, 4.9; 3.1, 7.9, 5.3 | No: parsing and templates dominate, and the tests should run the released code |
| `--param=ggc-min-heapsize` of 1 GB. A profile had GCC's garbage collector first. | 6.0, 7.9, 10.9 | 4.3, 6.5, 7.4, with up to 100 MB more memory | Yes, with 800 MB |
| clang-tidy 22, which skips system headers | 5.2, 21.5, 5.3 | 2.4, 4.8, 1.8 | Yes |
| Build one earlier release instead of two | | | Yes, with the [version floor](version-floor.md) |
| Start ten searches for deliberate bugs at the seed that last exposed each | Up to 277 s each, and over 400 s under ASan | At most 1.3 s | Yes. A search wraps around, so an outdated seed only costs time. |

A build of `keelkv` alone on an idle machine took 155 to 172 s for release 0.4.0, which includes installing the packages, and 91 to 116 s with the precompiled headers.

Caching clang-tidy's results and the earlier release was rejected, because a new machine has no cache. Unity builds were not tried: the files' anonymous namespaces reuse names.

## Overlap

| Option | Outcome |
|---|---|
| Build the sanitizers beside the tests | Rejected. The three sites of a test share one disk, and [a stall of it](disk-stalls-in-tests.md) fails writes. All builds end first, and `sync` follows. |
| Give the waiting tests and the CPU-bound stages half of the cores each | Rejected. The tests of running clusters would have half the cores that they were written for. |
| Confine only the CPU-bound stages to half of the cores, with `SCHED_IDLE` | Chosen. A test's thread preempts them at once. |
| One pool for pytest and the regression scripts | Rejected. In the order of collection, all its workers would run the disk's fault tests at once. Two pools of ten run side by side instead. |

## A trap

A run that is killed leaves its detached clusters running. Fourteen of those kept the port range of the released formats' fixtures, and two tests of the next run waited eight minutes for it.
