# Lease reads against quorum reads

## Problem

A primary may answer a read only if no other primary had served when the read ran. A lease proves that
with clocks. A round of answers from two members proves it without.

## One mechanism

A renewal that was sent at time `t` and granted by two voting members confirms everything up to
`t + 0.9 x lease`. Quorum mode counts the lease as zero, so a reply waits for a renewal that was sent after
its command ran. A lease holder whose lease has lapsed takes the same path. The two modes differ in one
line, in `Lease::record_grant`, and the simulator runs a quarter of its seeds in quorum mode.

## Measurements

`bench/log_protocol.py read-modes`: GET on one shard with one worker, 1 ms each way between sites, three
alternating runs of 2 s. The machine was shared, with a load average of 90 to 100 on 32 cores, so only
medians of latency are given.

| | Lease | Quorum |
|---|---|---|
| p50 at 5,000 reads/s | 0.14-0.15 ms | 2.46-2.49 ms |
| Cores of all nodes at that rate | 0.25-0.27 | 0.55-0.64 |
| Reads/s, 200 connections | 70-105 k | 48-50 k |
| Reads/s, 200 connections x pipeline 64 | 1.39-1.54 M | 1.21-1.38 M |
| Write outage when a site freezes (`faults`, 64 shards, 300,000 operations/s, one run) | 374 ms | 402 ms |

Quorum reads lose little under deep pipelining, since one round serves a whole iteration.

Quorum reads are often said to remove the lease wait from a failover. They do not here: without a
timeout, a replica cannot tell a silent primary from a live one, and that timeout is the lease duration in
both modes. They would allow a shorter one without risk to correctness, but a lease's length is no safety
matter either. Both are bounded by false failovers.

## Choice

Leases are the default: a quorum read costs a round trip between sites, which alone exceeds the target of
1 ms. `log.read_mode = "quorum"` is for machines whose clocks can stop, as under a hypervisor that
suspends guests.

## Failover time

In the simulator, where time is exact, a silent site costs under 340 ms (the lease of 300 ms, one rank
delay and an election) and a handover under 15 ms. On real processes, with 512 shards on the shared machine,
the 171 or so elections after a site's isolation finished between 316 and 410 ms after it.

`bench/log_protocol.py promotion` resumes a paused replica that is the only copy left, and times its first
acknowledged write. In three runs that took 22-24 ms when it was current, and 90-175 ms when it was 200,000
records behind.
