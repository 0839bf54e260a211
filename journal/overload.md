# Overload

## Problem

With 2,000 connections writing 256 KB values, 54% of the writes were reported to end as `UNCERTAIN`. Each shard admitted 64 MiB of
uncommitted writes, and the backlogs of several shards together took longer than `write_timeout` to commit. The wait for admission restarted
at every commit, so no write was ever refused. Earlier tests overloaded only with small values, which never fill the backlog.

## Options

Only the last was built.

| Option | Objection |
|---|---|
| A smaller fixed limit | The right size depends on the disks, the round trip and the number of busy shards. |
| Stop admitting when the oldest uncommitted record is too old | A burst is admitted within milliseconds, before any record is old. |
| Refuse at once while the backlog is full | A bulk load on a few connections keeps it full by design, and needs backpressure instead of errors. |
| Scale the limit by the measured commit time, and bound each write's wait | Chosen. |

The shard already times one record at a time. Each such sample scales the limit toward a commit time of an eighth of `write_timeout`. The limit at most
doubles, and only if it was reached; otherwise it returns to 2 MiB. Waiting writes are woken oldest first, because a pipelining connection would
otherwise take all new room. A write is refused a third of `write_timeout` after others first took room that it was waiting for. A log that has only stalled keeps
the longer timeout. An executed request pays one more store for this.

## Results

`pytest -m soak tests/fault/test_overload.py` on an idle 32-core EPYC machine: six shards, only `SET`, 2,000 connections, one run of each case. The
capacity is a closed loop of 15 s. An open loop then offers twice that for 60 s, and gives up on a request after 2 s. For the recovery, a second such load is killed, and the
time runs until five writes in a row take less than three times the idle latency.

| Values | Capacity | Served under overload | Refusals | Unknown outcomes | Elections | Recovery |
|---|---|---|---|---|---|---|
| 256 KiB | 444/s, on 128 connections | 597/s | 67,117, of which 51,298 were retried | 0 | 0 | **1.19 s** |
| 100 B | 369,000/s | 391,000/s | 0 | 0 | 0 | 0.01 s |
| 100 B, pipelines of 64 | 1.60 million/s | 2.48 million/s | 0 | 0 | 0 | 0.02 s |

- **Large values missed the recovery target of 1 s, so that case of the test failed.** The waiting writes and the backlog explain about 0.7 s. The
  log nodes also reported too little room for two snapshots, so they were writing those unpaced, which may explain the rest. This was not traced. Refusing the
  waiting writes of closed connections at once, or a shorter wait, is the next thing to try.
- Small values get no refusals. They do not fill the backlog, and a refusal would cost about as much as the write. The excess stayed in the
  client, which dropped 20 and 40 million requests without sending them.
- The closed loop underestimated the capacity, so the offered loads were 1.5, 1.9 and 1.3 times what was served.
- The test's case with 4 KiB values, and release 0.2, were not run.

## Limits

A shard's first 2 MiB are admitted before any measurement. If its log commits less than that within `write_timeout`, or stops, those writes still end as `UNCERTAIN`.

## Shedding by queue time

This section supersedes the results above. They left three gaps: no refusal for small values, a slow recovery, and a load that was not twice the capacity.
The generator retried each refusal and paused after it, and its pipelines were limited, so the excess never reached a server. It now has `--no-retry`,
the test gives the servers a quarter of the cores, and it requires that replies of either kind arrive at twice the capacity.

A server cannot tell one open-loop client from a bulk load, because both keep their socket full. It can tell how many clients are waiting. So each worker's tick marks the input of
every session that its last turn has not emptied. Once 32 such sessions have been behind for half of `write_timeout`, requests that have been marked for a sixth of it are refused. Counting
ticks instead of reading a clock costs an ordinary request nothing, and a pause of the process is one tick.

Each row below was a failure of the version before it, at 2.5 to 3 times the capacity with 2,000 connections. Those marked *idle* are from an idle 32-core machine, and the others from a busy one.

| Observation | Cause | Change |
|---|---|---|
| A lone small write was refused beside 400 heavy readers | It had waited 250 ms for its first turn. | Only what a turn has left over ages. |
| Through site addresses, 256 KiB writes waited ever longer | They queued for the link inside the gateway, where none can be refused. | They wait in the session's input. A stream also has a window of 2 MiB, because socket buffers held tens of megabytes. |
| With 4 KiB values, p99 grew by a second each second | A slow commit did not count as a wait for other clients, and the kernel held what no tick saw. | Any wait for backlog space counts, and refusing a full input also covers the next 4 MiB. The p99 then stayed at 1.0-1.5 s. |
| A fifth of the worker's time went to parsing and prefetching | Each commit woke every waiting session, which parsed 64 requests to retry one. | It parses one. |
| *Idle:* with 100 B values, **nothing was served** | Refusals came first, and cost 0.75 us with their key lookups. | They skip the lookups and get every other slice. About 0.7 of the capacity is then served. |
| Through site addresses, 100 B refusals fell behind | Each had made the whole trip to the primary. | An overloaded gateway forwards 128 requests for a session and refuses the rest itself. That helped only once its sessions also got longer slices: 0.97 of the capacity was served. |
| With 4 KiB values, up to 4% of the executed writes were `UNCERTAIN`, also *idle* | The journal was full most of the time. Each rejected stream resent its backlog and backed off for up to 254 ms, so it could miss several checkpoints. | It retries within 14 ms, with one append. One of two further runs still had such writes, when no shard committed for over a second. |

The last case remains: a checkpoint that takes longer than `write_timeout` while the journal is full is a stopped log. Pacing appends by the journal's free space is the next thing to try.

## The minute of overload

**`test_twice_the_capacity_for_a_minute` does not pass in all six cases.** The two changes of this section, 0f528b1 and 8d1b8ac, were reverted, and [rebuilt later](overload-outruns-refusals.md). No case has passed without them.

These are all its runs, on 32 cores that also ran builds and tests. The three log nodes shared one disk with 45 GB free, whose write rate alternated between about 0.45 and 1.3 GB/s.
The load average is that of one minute, at the start and the end. The second recovery follows the killing of the clients.

| Build | Values, addresses | Load | Capacity | Served | Refused | `UNCERTAIN`, connection lost | Recovery | Result |
|---|---|---|---|---|---|---|---|---|
| 0afd075 | 100 B, direct | 30, 32 | 1,077,000/s | 759,000/s | 1,884,000/s | 0, 0 | **1.49 s**, 0.20 s | Failed |
| 0afd075 | 100 B, site | 32, 47 | 877,000/s | 776,000/s | 1,343,000/s | 0, 0 | **3.02 s**, 0.17 s | Failed |
| 0afd075 | 256 KiB, direct | 20, 30 | | | | | **Over 10 s** | Failed, and filled the disk |
| 0afd075 | 256 KiB, site | 30 | | | | | | Stopped after 11 s, to spare the disk |
| First versions of both changes | 256 KiB, direct | 47 | | | | | | Stopped with 6 GB free |
| Both changes | 256 KiB, direct | 31, 39 | | | | | | Stopped after 105 s with under 7 GB free |
| Both changes | 100 B, direct | 31, 67 | 1,079,000/s | 475,000/s | 2,242,000/s | **194,713, 2** | 0.34 s, 0.10 s | Failed |
| Both changes | 4 KiB, direct | 67, 67 | 25,600/s | 22,000/s | 42,100/s | **13,872**, 0 | 0.67 s, 0.90 s | Failed |
| Both changes | 100 B, site | 67, 43 | 822,000/s | 552,000/s | 1,508,000/s | 0, 0 | 0.60 s, 0.12 s | Passed |
| Both changes | 4 KiB, site | 43, 46 | 33,200/s | 24,800/s | 58,300/s | 0, 0 | 0.81 s, 0.32 s | Passed |

By mistake, further overloaded clusters shared the disk during the first run with `UNCERTAIN` writes, and for 30 s of the second. That may be their cause, but it was not traced,
and neither the slow checkpoint above nor the larger snapshot requests below are ruled out.

An earlier run had a load average of 80 to 100, 4 cores for the servers and fewer keys. Its four cases, with 100 B and 256 KiB, all failed: up to 1.4% of the requests got no definite answer, and recovery took 0.5 to 8.1 s.

### Small values: requests queued where none can be refused

With 100 B values, the p99 rose by 0.4 s each second, to 7-9 s. My first guess was that an overdue session too often got its turn in a slice that serves.
Refusing in nearly every slice did not help: after 15 s of overload, recovery took 2.5 s on direct ports and 2.6 s on site addresses.

Counters in the tick then showed iterations of 50 ms, because a slice grows with the other work of its iteration. Each iteration reads 64 KiB from 128 sockets, so with 660 sockets the
worker could barely read as fast as they filled. A tick also came only every 100 ms, which doubled each limit.

The change gives overdue sessions their own queue with 10 ms per iteration, limits execution and forwarding to 2 ms each while the worker is overloaded, and refuses after a fifteenth of `write_timeout`.
The p99 then stays at 0.8-1.3 s. The price is throughput under overload: through site addresses, 0.67 of the capacity is served instead of 0.88.

### Large values: the log outgrew its snapshots

A log node has one snapshot request of 128 KiB in flight, so a saturated disk's latency sets the rate. Snapshots of 528 MB took 76-85 s, while appends took the bandwidth and filled the disk.
Deletion has the same structure, but was not measured separately.

| Version | Snapshot of about 530 MB |
|---|---|
| The request size moves one step after each request, toward three times the latest append rate | None finished in 54 s. Appends come in bursts, so the size probably kept falling back. |
| The size follows the mean latency above 2 ms and a decaying peak of the append rate, up to 4 MiB | 12-37 s |

Both also read a snapshot back in batches of 4 MiB, and scale the steps of deletion. The case with 256 KiB values still needs over 38 GB for its three log nodes. The effect on commit latency at an ordinary peak was not measured.
