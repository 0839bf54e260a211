# Journal writes from the loop, by default

## Problem

Linux AIO saves the two wake-ups of the journal thread. It was off because a kernel thread completes each write on the core of the disk's interrupt,
and waits there for a whole time slice if that core is busy ([log-storage.md](log-storage.md)). With the method of [commit-path.md](commit-path.md):

| Load | Path | Write p50 (ms) | Write p99 (ms) | Log cores |
|---|---|---|---|---|
| Peak | Thread | 3.39 | 4.16, 4.16, 4.52, 6.23 | 3.8 |
| | AIO | 3.16 | 3.67, 4.72, 4.85, 4.98 | 3.1 |
| Density | Thread | 2.88 | 3.38, 3.34, 3.34 | 3.3 |
| | AIO | 2.72 | 3.18, 3.15, 3.31 | 2.3 |
| Density, and a spinning program on that core | Thread | 2.88 | 3.38, 3.38, 3.41 | 3.1 |
| | AIO | 2.75 | **5.77, 6.88, 5.44** | 2.3 |

The log cores leave out the kernel's threads, which take over a part of that work.

## Options

| Option | Result |
|---|---|
| Keep KeelKV's own threads off that core | Not built, because it does nothing about other programs. |
| Count stalled writes, and change the path whenever the current one has eight in a second (commit 80bdff6) | Right beside the spinning program, with 3.1 to 3.3 ms. But snapshots stall both paths, and write p99 was then 5.2 to 6.3 ms against 5.2 to 5.4 with AIO alone. |
| Also return to AIO for 10 s if the thread stalls at a third of that rate | Wrong in both directions: up to 4.7 ms beside the spinning program, and 5.2 to 7.1 ms against 4.5 to 5.0 beside large values. |
| **Read which cores take the disk's interrupts, and how busy they are** | Chosen. Beside the spinning program, write p99 was 3.80, 3.21 and 3.64 ms. |

I preferred the statistics at first, because they need to know nothing about the machine. But a busy disk and a busy core cause stalls of the same
length, and too few of them to compare within a second. `/proc/interrupts` and `/proc/stat` show the cause itself. `InterruptCoreMonitor` reads them
four times a second. Where it recognizes no disk, or a container hides those files, the thread writes, as in version 0.2.

On a disk with one queue per core, the interrupt reaches the loop's own core, so a busy log node uses its thread there. No such disk was measured.

## Details

- The first write of each clock tick still goes to the thread, because ext4 may block on the modification time. Sending it through AIO too left the median unchanged. It does [lower p99](commit-path-limits.md).
- One and four writes in flight were no better than two.
