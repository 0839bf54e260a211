# Two outages that the fault table did not list

## A log node's clock stops, and the primary's site goes dark

The election needs the promises of both remaining members. One of them never saw its lease expire, because a lapse needed the
grantor's clock and a second one. Safety was designed for one faulty clock, and progress for none.

| Option | Outcome |
|---|---|
| The node exits when it finds its clock stopped | With a site dark, that is the same outage |
| A watchdog thread sleeps and advances the clock | Works only in the emulation, where the kernel's timers keep running |
| The node follows the timestamps of its peers | Messages that were queued during a pause look like elapsed time, so a pause would become a second faulty clock |
| A lease also ends when two machines other than the grantor have timed all of it | Chosen. It also covers a clock that is slow or has jumped back. |

The argument is the one for a lapse: of two machines, one has a correct clock. Each answer to a `Watch` names the last renewal.
A copy that sees the same renewal in two answers a lease apart times another lease on a second machine's member, and names the
renewal in its `Prepare`. Watches repeat every second, so the failover takes up to two seconds and a lease. Nothing is sent for this while leases are renewed.

The election was not enough. The member with the stopped clock never retried a catch-up read, because that waited for a timer.
The leader repeats its `Lead` every 100 ms during a catch-up, and that now drives the retries too.

If the two remaining sites have only two machines, there is no safe rule. The machine with the running clock sees exactly what it would
see if its own clock had jumped while the primary, cut off a moment ago, still answered reads under the other member's lease.
`BUG_EXPIRE_ON_ONE_MACHINE` in `spec/leases.pml` produces that stale read. The fault table lists this case.

## Two sites are down, and one returns rebooted

Call the returning member B, the one that is still down A, and the survivor C. No protocol can serve here without giving up
the promise that an old disk loses nothing. Compare two runs:

1. C is cut off for a moment, and A and B commit a write. Both lose power. B returns with its disk.
2. The same, but B returns with a copy of its disk from before that write.

In run 2, B and C are in the same state as in a run without that write, and the write exists only on A. A rule that elects with
B and C therefore loses an acknowledged write in run 2, in which only one member has lost data.

| Idea | Why it fails |
|---|---|
| The leader in C's site remembers what B has acknowledged | A and B may have elected another leader while C was cut off |
| A was excluded first, so C is a sole source | Only B's tie-breaker knows whether A and B have bypassed C since, and it rebooted with its site |
| Store that knowledge on the tie-breaker's disk | Data nodes have no disk, and a restored site would bring back an old one too |
| Trust a clean shutdown or the journal's checksums | An old copy of the disk has both |

The operator can know what the nodes cannot, namely that nobody restored the disk. `force-recover` then loses nothing.
`RebootAfterLossOfTwoSites` runs both cases, and the fault table lists the outage.
