# Sustained overload outran the refusals and the snapshots

**Found by** `test_twice_the_capacity_for_a_minute` in `make soak`. [overload.md](overload.md#the-minute-of-overload) has the first analysis.

| Symptom | Cause | Fix |
|---|---|---|
| With 100 B values, the p99 grew to 8 s, and recovery took 5.5 to 7 s. | Long slices left the input in the kernel, and refusals waited behind executions. | Overdue sessions have their own queue, which runs first. While requests become overdue, execution and forwarding get 2 ms of each iteration. |
| Requests timed out although the steady p99 was 1 s, probably at the start. | A busy worker's ticks are late, which multiplied each limit. | A late tick counts as up to four. |
| With 256 KiB values, the logs filled their disks. | A snapshot had one request of 128 KiB in flight, and a deletion freed 1 MiB for each sync, whatever the disk's latency. | Both sizes follow the latency and a decaying peak of the append rate. A snapshot is read back in batches. |

The earlier version also refused after a fifteenth of `write_timeout`. That would refuse closed loops that are served today, so the limit stays at a sixth.

## Results

These are single runs on 16 shared cores, at a load average of 60 to 135. All but the first two shorten the overload to 15-25 s and have fewer keys.
The fixed build had its logs in tmpfs for 100 B. The others shared a disk with further clusters, and those with larger values had 6 GiB for each log node.

| Values, addresses | Build | Capacity | Served | Unknown outcomes | Recovery | Other |
|---|---|---|---|---|---|---|
| 100 B, direct | Before | 683,000/s | 455,000/s | 50,701 | 5.50 s | |
| 100 B, site | Before | 378,000/s | 554,000/s | 0 | 6.97 s | |
| 100 B, direct | Fixed | 853,000/s | 326,000/s | 0 | 0.55 s | |
| 100 B, site | Fixed | 600,000/s | 334,000/s | 0 | 0.82 s | |
| 256 KiB, direct | Before | 507/s | 384/s | 4 | 6.26 s | 14 stored snapshots, 15 GB on disk |
| 256 KiB, direct | Fixed | 275/s | 247/s | **18** | **3.95 s** | 96 stored snapshots, 5 GB on disk |
| 4 KiB, direct | Fixed | 14,100/s | 13,100/s | **5,214** | 0.57 s | |

## What remains

**The unchanged soak test still fails.** Three of its cases ran once, on 16 shared cores at a load of 75 to 115, with their logs in tmpfs:

| Case | Result |
|---|---|
| 100 B, site | Passed, with a recovery of 0.98 s. |
| 100 B, direct | The p99 was 1.0 s and recovery took 0.64 s, but 24,060 of 103 million requests lost their connection, presumably to the client's timeout of 2 s. |
| 4 KiB, direct | No recovery within 10 s. In a shorter repetition the queues emptied in 0.8 s, but writes then kept taking 5-30 ms against a limit of 7 ms. Whether snapshots or the machine's load caused that was not traced. |

**The cases with 4 KiB and 256 KiB still fail on a saturated disk.** Samples of the log nodes' metrics showed up to 1.3 s without an append: behind the checkpoint of a full journal,
and also with room in the journal, presumably behind one sync. A write that has executed by then can no longer be refused.

**Failed attempt.** The log node released the journal's last three eighths gradually during a checkpoint. With each checkpoint delayed by 1.9 s, that only lowered the `UNCERTAIN` writes from 22,746 to 11,078,
probably because the shards' backlogs together exceed that space. It was removed. Primaries would have to learn the journal's free space before they execute, and that would not cover a slow sync.

**Tests.** The soak test, unchanged, and `BusyDiskTest`.

**Cost.** While it refuses small requests, a node serves 0.4 to 0.6 of its capacity instead of about 0.7. On a disk with a latency above 2 ms, snapshots take more bandwidth from commits.
