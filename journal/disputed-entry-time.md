# A restore trusted the earlier of two clocks

[version-floor.md](version-floor.md) supersedes the parts about writing for, or running beside, release 0.3, and removed or replaced their tests.

[timestamps-before-a-failover.md](timestamps-before-a-failover.md) covers the cases that this entry leaves open.

**Found by** a model review of [restore-includes-later-writes.md](restore-includes-later-writes.md), and then reproduced.

**Symptom.** Each site was one machine, one site was down, and another's clock was 30 s behind. `restore --time` included a deletion that was sent after that time, with exit status 0.

**Cause.** The primary knew that its time was unknown, and refused requests that needed it. But it stamped the other writes with the earlier clock, like any other entry.
To the restore they looked like entries that a stall had delayed. With a smaller error they lay inside their object's window, and looked right.

**Fix.** From cluster version 3 on, such an entry has a negated timestamp. The restore uses it only as a lower bound, and refuses a time that the entry may follow.
A snapshot from that period gets the later clock's time, because an archive offers it for the times after its timestamp.

**The same mistake elsewhere.** A primary without replicas was suspended for 4 s with its clocks, and stamped its first write afterwards 4 s early. Only its next samples show that.
It now negates the timestamp of the first entry after its time has jumped ahead, and logs a digest if no other entry follows. The restore distrusts the second before such an entry.
A primary that fails within that second leaves no such entry. Nor is an entry marked that a primary with a slow wall clock seals while it is cut off. Neither case has been reproduced.

**A wrong first version** also marked entries whose samples were merely old. A jump of the elapsed-time clock, or an isolation, would then have made a restore refuse times that have right timestamps.

An independent model reviewer found that the refusal printed a time inside the same period, which was refused too (`backup/suggested_restore_time_is_refused`). The tool now searches back until every shard is certain.

**Rejected without building it.** Dropping the restore's allowance of 60 s would refuse times after every stall, and still miss an error inside the window.

**Tests.** `backup/disputed_time_restores_later_write`, `backup/suspension_restores_later_write` and `CutFinderTest.DisputedEntryIsUncertainUnlessBothClocksMakeItLate`.

**Before finalization** an entry's header has no spare field, and a gateway of release 0.3 would compute lifetimes from a negated timestamp. The primary pads the varint size of the entry's first record with a zero byte instead,
which release 0.3 reads as the same size (`backup/unfinalized_cluster_restores_later_write`). An extra empty record was rejected, because it would take an LSN that the shard has already assigned.
Nothing can mark the entries that a primary of release 0.3 writes.

**Cost.** A time within such a period needs `--allow-later-writes`, also if the earlier clock was the right one.
