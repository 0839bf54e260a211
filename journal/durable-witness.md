# Data nodes remember their logs across a restart

[witness-hides-restored-machine.md](witness-hides-restored-machine.md) removes the evidence that allows an election, so the third case below waits again.

## The problem

The defenses against a [reverted member](lost-commits.md) lived in the memory of running copies, so a restart of the data nodes erased them. That had three effects:

| Case | Release 0.4 |
|---|---|
| A log process resumes from an image with an advanced clock, the other holder is down, and all data nodes have restarted | [100 of 100 acknowledged keys were lost](resumed-memory-image.md#what-remains) |
| A site reboots while another is down | [The shard waited](two-sites-without-primary.md#a-site-reboots), because the tie-breaker had forgotten whether it had won a bypass |
| All processes are killed, and two sites return | [The shard waited](unobserved-restart.md#cost). Release 0.3 had served. |

The proofs in those entries are right, but assume that a data node remembers nothing. The [witness](../docs/contributors/log-protocol.md#the-witness) removes that assumption, and ends the first and the third case. The second still waits.

## Where the evidence lives

| Option | Outcome |
|---|---|
| A mapped file in the data node's directory | Rejected by reasoning. The first store after each writeback faults and can wait for the file system, so a stalled disk would stall a worker. A truncated file or a full copy-on-write disk is a `SIGBUS`. A restored file would also look current. |
| A file that a thread writes every few milliseconds | Rejected. An unwritable file would keep saying that a member is observed. |
| Shared memory for everything, and a thread that copies part of it to disk once a second | Chosen. The part that allows an election after a kill is exact, ends with the boot, and cannot be made stale by restoring a disk. |

The disk has two equal files, written in turn. A torn write leaves the other one.

## Evidence that prevents an election

The sync marks name a random incarnation, so those of another cluster or log are harmless, and they are sent as they are.

The applied position is not harmless. Sent as `Watch::commit`, the members would store it, and a position of a re-created shard would block every election for good. Logs have no ID
that could tell the two apart. It therefore has a field of its own that members only relay, and it counts only while a member is missing: with all three present,
there is no holder to wait for.

## Evidence that allows an election

The first idea was to trust a restarted member if it reaches the witness's marks. That loses writes with one fault: the data nodes of two sites stop, the third site's copy
commits for an hour, and the member is reverted to any image from that hour. Two ways to notice that the member ran unobserved were considered:

| Check | Outcome |
|---|---|
| The member's epoch is no higher than the witness's | Rejected. Without a tie-breaker no epoch changes, and killing a primary first starts an election within milliseconds, which would make the recovery a race. |
| The member's previous process stopped within 2 s after its last answer to the witness | Chosen. The restart proof gains the time at which the process last ran. An older image fails the check too, even on an idle shard. |

Both elapsed-time clocks must also have counted the same since that answer. An independent model tester found two ways around the first version of that check, and lost 100 of 100 keys with each:

| Run | Wrong assumption | Fix |
|---|---|---|
| A site is reverted to an image of its stopped services: `log/reverted_site_resumes_observation` | Comparing the local clock with one member's is enough. Both were on the reverted machine. | A member in another site confirms the local clock first. An observation that has not resumed is not passed on to the next session, where it would meet a later confirmation. |
| The data node stays down ten times as long as the revert is deep: `MemberWhoseClockHasMissedTimeNeedsThirdMember` | The 10% of drift that a running copy allows over a reconnect is harmless over an outage too | The clocks have to agree within 1 s, however long the outage. A larger drift means waiting. |

Release 0.4 would run between two upgrades without updating the record, so none is created before finalization.

## The tie-breaker was removed again

The commit "Keep each copy's evidence about its log across restarts" also stored the tie-breaker's session IDs and last bypass, and made a bypass wait for their sync. A site could then reboot while another was down.
The Spin model found no violation in 14.7 M states, and found three deliberate bugs; the simulator agreed. The same tester then lost 100 of 100 keys in two runs in which release 0.4 waits, and only one log disk is old:

| Run, and its script in `tests/regression/log` | Wrong assumption, which both models shared |
|---|---|
| A forced recovery runs while the tie-breaker is down: `witness_ignores_forced_recovery` | Every bypass passes through the tie-breaker |
| The data node wins a bypass while its directory is out of reach: `bypass_without_witness_directory` | A directory that cannot be opened has no files |

Two repairs were drafted, and never ran on real processes. Refusing a bypass to a node that lacks the named session's witness closes the second run, but stops a shard whose data node was replaced, which release 0.4 serves.
Heartbeats in the member's journal date its disk, but only narrow the first run to a disk from within 2 s of the tie-breaker's stop: in that run, no reachable node has any trace of the recovery.
The feature cured only an outage that `force-recover` ends without loss, so it was removed, and both scripts stay as tests.

## What remains

A member that is reverted together with its witness loses writes: `WitnessLimit.RevertToStateOfWitnessesLosesCommits`, `test_witness.py`, and `COVER_EVERY_REVERT` in the Spin model.
A witness that stopped when the image was taken is in the same state as a reverted one. Release 0.4 waited in this run, which now loses writes: the data nodes of two sites stop, an image of a member's disk and shared memory is taken within 2 s,
the third site commits with that member and fails, and the member restarts from the image with an advanced clock. The reachable nodes are then exactly as after a kill of all processes, so this is the price of serving that case.

A process that resumes from an image is recognized only while a data node that has seen a later state runs and reaches a member. Having every commit wait for a witness would close that, at one more message per batch. It was not built.

## Checks

The new [Spin model](../spec/reverted-members.md) has seven rules of release 0.4 and six of the witness, and finds the removal of each. Its first search found a run in which the reverted member restarts twice within the witness's tolerance,
so that the second process has the expected stop time. That needs a commit, a revert and a restart within 2 s, and belongs to the limit; the model now lets a revert take one tick.

The simulator runs the real store on its simulated disk in every test. The scenarios of the older defenses turn it off, because it hid their deliberate bugs. `WitnessFaults` reverts a member at random within the guarantees, with rebooted and wiped witnesses.

## Cost

A commit costs two stores to shared memory. Each copy encodes its record about five times a second, and a data node under writes syncs two small files once a second.
A data node maps 512 KiB of shared memory.
