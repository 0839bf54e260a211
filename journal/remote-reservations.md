# Reserving space on other nodes

## Problem

With `max_disk_size` at 400 MiB, one `SUNIONSTORE` of 40 MB on each of six shards was reported to fill the disks so that no log
node started again. Fragments were logged without any check, and the snapshot that would free space waited for the open groups.
Memory had the same fault: three primaries on three nodes each saw the same free memory, and each used it.
The earlier test of full disks wrote only small records, which are checked one by one.

## A log node always starts

Recovery copied the journal's entries to new segments and wrote a checkpoint before it served. Without room for that, it now
stores the new identity in the old manifest and continues the old journal, which needs no new block. Two details matter:

- The journal keeps its salt, so a frame behind a lost one could be replayed after the next crash. The free part of the ring is
  therefore zeroed. `full_disk_recovery_test.cc` shows the wrong entry that appears otherwise.
- A start with damaged files does not take this path. Replaying an old record that clears the damage flag would clear the new one.

## Options for the reservation

Only the last was built.

| Option | Objection |
|---|---|
| Abort a group when the members report low space | Ordinary writes are refused at that level too, and an abort frees nothing until the next snapshot. Six groups would each log a sixth and all fail. It remains as the fallback before an upgrade is finalized. |
| A fixed share of the free space for each shard | With 64 shards, the season's one large store could use 1.6% of it. |
| Reservation records in the log | Replicas have no way to answer through the log, and log nodes do not read records. |
| A small service on every peer port | Chosen. One ledger class serves memory on data nodes and disk space on log nodes, and the log protocol does not change. |

The handlers estimate the result's size before they build it, so the first request usually asks for most of it, and one of several
concurrent writes gets through. If two writes hold different nodes, the younger is refused and the older asks again for up to 1 s.
The wall clock decides only that order.

A reservation is repeated every 25 ms and expires after 2 s, so a lost primary or a half-open connection leaks nothing. A peer that
is silent for 500 ms is skipped until it answers. A late refusal still aborts an open group. After a commit, the space stays reserved for
500 ms, until the node's own figures include it.

On the log, a group reserves its memory or twice its logged bytes, whichever is more, because the next snapshot holds the result again
before the log can be trimmed. This refuses a very compressible result that would have fitted.

## Keeping `COPY` on the worker

A round trip for every `COPY` would turn microseconds into milliseconds. So each second a shard may grow by its share of the fullest
node's free memory without asking: that memory divided by twice the number of the node's copies. Beyond that, the request leaves the worker
and reserves. A script does so at its end, and is undone if it is refused.

## Results

`test_budgets.py` has the reported cases at small limits, and each fails on release 0.2. Of six concurrent stores that do not all fit, at
least one succeeds, the others get `OOM`, no small write fails, and the log nodes restart.

The test of three concurrent `COPY`s once let all three succeed, on a heavily overloaded machine. Its first sizes allowed that: six hashes
took 155 MiB, an idle process 36 MiB, and the limit was 192 MiB. A peer that missed the reply timeout, then 250 ms, or a replica that missed the
settling time, then 200 ms, would have had the same result. The run left no evidence of which it was, so the hashes grew and both times rose.
The sizes suffice to explain it: with the first sizes, all three copies now succeed in 26 of 38 runs. The test runs those sizes again too, and requires that no other write fails and that the memory limit holds.

## Limits

- Ordinary writes ignore reservations. If they fill a node or a disk meanwhile, the group aborts.
- A replica that is more than 500 ms behind at the commit, or takes that long to answer, can promise the same memory again. [returning-copies.md](returning-copies.md) is the last defense.

## Buffers on a replica

A replica granted memory that its stalled readers still held, and disconnected them only at its next tick after the result had begun to arrive.
On a loaded machine, a 20 MiB result then took a replica with a limit of 192 MiB to 212-217 MiB in 4 of 25 runs. A primary already waited for such memory.
The replica now disconnects stalled clients when the request arrives, and answers "contended" until their memory is free. After 400 ms it grants
the request anyway, because a reader must not make a write fail. In 30 further runs the result raised no peak of a replica above 203 MiB.

[replay-memory.md](replay-memory.md) supersedes this section, and the second limit above.

## In the simulator

The requester's logic was part of a class with a thread and sockets. It is now `ReservationRequester`, which the simulator runs against the real ledgers, with every slow write reserving and
with capacities that are sometimes short. The slot checker treats `OOM` as not executed. No grant may contradict a reply, and every ledger must be empty after the faults; a deliberate bug shows that each check can fail.
Seeds 11 to 310 passed, with 2,882 refusals, 22,471 contended answers and 778 aborted groups. They found no bug.
