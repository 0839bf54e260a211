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
