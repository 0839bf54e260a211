# Giving busy threads their own cores

The log loops were in fact not pinned in these measurements. [commit-path-limits.md](commit-path-limits.md) fixes that.

## Problem

Pinning from outside had been the best variant at the peak ([peak-latency.md](peak-latency.md)), but defaults must be fast. The instruments were part
of the tail too: eight relay threads slept and woke for every message, which a network does not do, and each wake-up was paid by the node that sent the message.

Static pinning is unsafe as a default. Two nodes on one machine, or eight test clusters, would choose the same cores.

## Design

`CorePinner` looks at its thread every 100 ms.

- It pins only a busy thread: 1,000 wake-ups a second, or 20% utilization. An idle cluster reserves nothing.
- It reserves the core through an abstract socket name, which needs no file, configuration or cleanup, and coordinates all KeelKV processes in one network namespace.
- Other programs ignore that reservation. A thread that waits for its core for more than 10% of two periods unpins for half a second, and then pins to wherever the kernel has moved it.
- New threads get the process's original cores through `pthread_setattr_default_np`. They would otherwise inherit the single core.
- The relay and the generator poll instead of sleeping, but only while they are pinned.

## Measurements

The peak with 300,000 players and confirmed reads, on an idle 32-vCPU guest; three alternating runs of 4 s. Each row adds one change to the row above. The host withheld
2 to 4 cores in the first run of the first three rows, and at most 0.3 otherwise.

| Variant | Write p99 (ms) | Clean read p99 (ms) | Data, log and relay cores |
|---|---|---|---|
| Nothing pinned, 4 workers per node | 15.5, 10.8, 8.7 | 9.3, 5.5, 4.7 | 11.2, 3.4, 5.6 |
| The generator is pinned | 11.7, 10.0, 8.2 | 7.1, 5.2, 4.5 | 11.1, 3.4, 5.7 |
| It also polls | 13.9, 9.4, 7.8 | 8.1, 5.2, 4.5 | 11.0, 3.4, 5.6 |
| **Three pinned, polling relay threads instead of eight** | 6.9, 5.9, 5.6 | 3.9, 3.2, 3.4 | 11.2, 3.7, 3.0 |
| **Workers and log loops are pinned** | 5.7, 5.2, 5.3 | 3.3, 3.2, 3.2 | 11.3, 3.8, 3.0 |
| 3 workers per node, and the nodes poll for 500 µs | 6.7, 5.5, 5.2 | 4.1, 3.2, 3.1 | 9.0, 3.6, 3.0 |

So about 4 ms of the old p99 belonged to the instruments, nearly all of it to the relay, and pinning the server gains 0.6 ms. I had expected the generator's polling to save server CPU, since
replies no longer wake anything. It did not: the workers spend whatever they save on smaller batches.

The polling relay first raised the floor's p99 from 2.7 to 3.1 ms, which would have loosened the latency limit. The probe's threads were being woken on the relay's cores, so the probe now runs on the generator's.

## The other threads

A reservation kept only other pinned threads away. A snapshot's compressor, which a worker wakes, could still run on that worker's core. `ThreadConfiner` probes the
reservations every 200 ms, and restricts the process's unpinned threads, new ones included, to the remaining cores. If they then wait for more than half a core in all, they get every core
for 2 s, so that a rebuild is not slowed. It was measured only with other changes ([stage-timings.md](stage-timings.md)).

At first the confiner put those cores into the default attributes of new threads. When a container's cpuset moved to other cores, `pthread_create` then failed
with `EINVAL`, and every data node aborted at its next snapshot. A new thread now sets its own affinity and ignores a failure, and the periodic pass covers the rest.
A default mask of all cores would not fail either, but it would let threads escape a `taskset`. A cpuset that only overlaps the old one had a related fault: the kernel
intersects the two, so all threads shared the overlap. The confiner now notices that it has lost a core, gives every thread the whole cpuset and stops pinning.

I also tried a longer scheduler slice for background threads, so that a woken thread would preempt them sooner. Beside a spinning thread of nice value 10, a sleeper was
already only 80 µs late at the median, and the slice changed nothing. It was never part of the product.
