# Data nodes remember their logs across a restart

## The problem

The defenses against a [reverted member](lost-commits.md) lived in the memory of running copies, so a restart of the data nodes erased them. That had three effects:

| Case | Release 0.4 |
|---|---|
| A log process resumes from an image with an advanced clock, the other holder is down, and all data nodes have restarted | [100 of 100 acknowledged keys were lost](resumed-memory-image.md#what-remains) |
| A site reboots while another is down | [The shard waited](two-sites-without-primary.md#a-site-reboots), because the tie-breaker had forgotten whether it had won a bypass |
| All processes are killed, and two sites return | [The shard waited](unobserved-restart.md#cost). Release 0.3 had served. |

The proofs in those entries are right, but assume that a data node remembers nothing. The [witness](../docs/contributors/log-protocol.md#the-witness) removes that assumption.

## Where the evidence lives

| Option | Outcome |
|---|---|
| A mapped file in the data node's directory | Rejected by reasoning. The first store after each writeback faults and can wait for the file system, so a stalled disk would stall a worker. A truncated file or a full copy-on-write disk is a `SIGBUS`. A restored file would also look current. |
| A file that a thread writes every few milliseconds | Rejected. An unwritable file would keep saying that a member is observed. |
| Shared memory for everything, and a thread that copies part of it to disk once a second | Chosen. The part that allows an election after a kill is exact, ends with the boot, and cannot be made stale by restoring a disk. |

The disk has two equal files, written in turn. With two *alternating* files, a corrupt newer one would have brought back the older one, and with it a forgotten bypass.

## Evidence that prevents an election

The sync marks name a random incarnation, so those of another cluster or log are harmless, and they are sent as they are.

The applied position is not harmless. Sent as `Watch::commit`, the members would store it, and a position of a re-created shard would block every election for good. Logs have no ID
that could tell the two apart. It therefore has a field of its own that members only relay, and it counts only while a member is missing: with all three present,
there is no holder to wait for.

## Evidence that allows an election

**After a kill.** The first idea was to trust a restarted member if it reaches the witness's marks. That loses writes with one fault: the data nodes of two sites stop, the third site's copy
commits for an hour, and the member is reverted to any image from that hour. Two ways to notice that the member ran unobserved were considered:

| Check | Outcome |
|---|---|
| The member's epoch is no higher than the witness's | Rejected. Without a tie-breaker no epoch changes, and killing a primary first starts an election within milliseconds, which would make the recovery a race. |
| The member's previous process stopped within 2 s after its last answer to the witness | Chosen. The restart proof gains the time at which the process last ran. An older image fails the check too, even on an idle shard. |

Both elapsed-time clocks must also have counted the same since that answer.

**After a reboot.** The tie-breaker's session ID and last bypass are on disk, and a bypass waits for their sync. A stale file then hides a bypass, but its member still has the bypass's records,
which the election adopts. The file therefore counts only while that member is intact and follows the exclusion. A wiped member with a current witness could be served too, and is not, because nothing shows that the witness is current.

**Release 0.4** would run between two upgrades without updating the record, so none is created before finalization.

## What remains

A member that is reverted together with its witness loses writes: `WitnessLimit.RevertToStateOfWitnessesLosesCommits`, `test_witness.py`, and `REVERT_WITH_WITNESS` and `COVER_EVERY_REVERT` in the Spin models.
The reachable nodes are then in the state from which the second and third case above have to serve, so this is the price of serving them. Release 0.4 waited in these two runs, which now lose writes:

- The data nodes of two sites stop, an image of a member is taken within 2 s of that, and the third site commits with it and fails. The member is reverted with its shared memory, its clock is advanced, and its process restarts.
- After a bypass, the disks of both a log node and its site's data node are restored to when the exclusion still held, and the readmitted member is down again.

A process that resumes from an image is recognized only while a data node that has seen a later state runs and reaches a member. A member that restarts after a hang, without a tie-breaker, [still waits](two-sites-without-primary.md#a-hung-log-process-restarts).
Having every commit wait for a witness would close both, at one more message per batch. That was not built.

## Checks

The new [Spin model](../spec/reverted-members.md) has seven rules of release 0.4 and five of the witness, and finds the removal of each. Its first search found a run in which the reverted member restarts twice within the witness's tolerance,
so that the second process has the expected stop time. That needs a commit, a revert and a restart within 2 s, and belongs to the limit; the model now lets a revert take one tick.
The main model found no violation with a witness in 14.7 M states, and finds its three bugs.

The simulator runs the real store on its simulated disk in every test. The scenarios of the older defenses turn it off, because it hid their deliberate bugs. `WitnessFaults` adds stale, wiped, stalled and failing witnesses, and finds six bugs within 16 seeds each.

## Cost

A commit costs two stores to shared memory. Each copy encodes its record about five times a second, and a data node under writes syncs two small files once a second. A bypass waits for one such write.
A data node maps 512 KiB of shared memory.
