# A restore has no half transaction

**Problem.** A restore cuts each shard's log by that shard's timestamps. A transaction across shards has a lock and a release on each participant, and a commit on its home,
within about 7 ms. So under load almost every cut has a commit without its releases. With clocks that differ by up to 250 ms, or archives that end at different records, a cut can also have a release
without its commit. The model below gets a wrong total with its first seed if locks are only dropped.

**Decision.** Records name their causes, the restore moves the cuts until each has its causes, and a remaining lock commits if its home has the decision. [The restore's page](../docs/contributors/restore.md#transactions-across-shards) has the rules.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What a cause stores | The latest LSN, and the highest | Only the highest. A forced recovery reuses LSNs, so a lost high value would hide every later cause until the log had passed it. An epoch would also solve that, but every message would carry one, and a new primary does not know the epoch of an inherited lock. |
| Direction | Back, but forward for records that are over a second old or inside the oldest snapshot | Only back. It cannot go below a snapshot, so the `earliest` time of `backup status` would be refused. And one cause that a forced recovery has lost would undo every later write. Only forward fails at the end of the archive. |
| How much log is read | The objects whose windows reach the first excluded entry, usually two for each shard | All of it, which doubles the replay of every restore. Windows hold whatever the timestamps are. |
| Where decisions come from | A second pass without keys, only if a cut has a lock | Holding locked keys back until all shards are written. It needs no second download, but tokens, key filters and exports would each need the same deferral. |
| Slot moves | The target depends on the source's freeze | A cause in the other direction too. A restore already takes a slot without an owner from its departure or arrival, and both have the state at the freeze. |

**A wrong guess.** The first version read a snapshot's causes only if the snapshot's own timestamp was within a second of the time, to save a download for archives of `--once`. Seed 78 of the model has a
snapshot whose clock is an hour behind, and restored half a transfer. Now the time at which the snapshot was archived decides.

**Traps.**

- `backup history` promises that a restore to a printed time excludes the change. A participant's change is logged at its release, and a restore to that time includes it, because the commit is earlier. The history therefore prints the time of the lock.
- The pass for decisions reuses the cuts of the first. A running backup can extend the archive between the two, and new cuts could then have a decision that the first lack.
- After a forced recovery, clients raise the causes again within milliseconds, so reading them afterwards would name every shard. Each primary keeps the value that it had while the other shard was down.

**Tests.** `transaction_restore_test.cc` logs the protocol's records on the backup's model cluster, with clocks within 120 ms, timestamps that are an hour wrong, snapshots with locks, trimmed logs, slot moves, removed shards and archives
that end at different records. It makes about 20 restores for each seed. 300 seeds conserve the total, and three deliberate bugs are found. `test_transaction_restore.py` restores and exports a real cluster's transfers across two reshardings,
and `test_transaction_outages.py` covers forced recovery.

**Cost.** A cause takes about 10 bytes of a record, and the first one 14 more. Every restore reads its last log objects once more, and a snapshot once more if that was archived in the last second before the time and is the shard's oldest.
With a lock at a cut, it downloads and decodes everything twice, but builds the keys once.
