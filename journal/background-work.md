# Priority of requests over background work

## Problem

Each snapshot and each shard with maintenance took a step of 100 µs or more in every iteration, however many requests waited. Replicas applied their feeds
between the reading of requests and their execution. Snapshots about doubled write p99 near saturation.

## Options

| Option | Outcome |
|---|---|
| Replicas on workers of their own | Not built. After a site's loss, all promoted copies would share those workers until they had been moved. |
| Scanning a frozen view on another thread | Not built. Values can be frozen, but the key tables cannot, and the measurement below leaves it 0.2 ms to gain. |
| Groups with shares on the worker | Chosen |

`BackgroundScheduler` runs quanta of 25 µs when a poll finds nothing. A busy loop credits each group with a fraction of its foreground time. Idle time is charged too, so a group
that finds enough of it takes none from requests. An overloaded loop grants more, because it produces log and garbage fastest. A snapshot's step is an eighth of what it was.
Expiry, freeing and the copying of a large value keep steps of about 100 µs, and replay takes one message of up to 64 KiB at a time.

`FeedDeferrer` queues the feeds' messages. Another message about the same shard first drains that shard's queue, so elections see the order that they saw before.
Notifications that wait for a commit used to run in the background step, and now run ahead of it.

Scheduled snapshots were already taken by replicas, one at a time per node until they are urgent. That did not change.

## Measurement

The peak with 300,000 players, commit 99510d5, three alternating runs of 4 s on an idle 32-vCPU guest. With `min_log_size = "1MiB"` and `log_ratio = 0.1`, each
shard needs a snapshot every few seconds, instead of every two minutes.

| | Write p99 (ms) | Socket p99 (ms) | Gate p99 (ms) | Iteration p99.99 (ms) | Slowest write (ms) | Steal |
|---|---|---|---|---|---|---|
| No snapshot | 7.1, 7.2, 5.8 | 0.9, 0.9, 0.7 | 5.5, 6.4, 3.9 | 2.2, 2.2, 1.8 | 17, 16, 16 | 0.3, 0.4, 0.0 |
| Constant snapshots | 11.1, 8.5, 8.3 | 1.3, 1.0, 0.9 | 10.0, 7.0, 6.7 | 3.8, 2.2, 2.0 | 28, 18, 16 | 1.1, 0.1, 0.0 |

Write p99 rises by 1.2 to 1.6 times, so **the target of 1.1 is missed**. Without steal, the wait for the worker grows by 0.2 ms and the wait for the commit by 2.9. What is left is therefore
in the relay, the log nodes or the one disk that they share. The previous scheduling was not run with these settings, so this change's own gain is unknown.
