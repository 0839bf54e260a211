# A restore included later writes with exit status 0

**Found by** a model review of the documented limits.

**Symptom.** If the last writes before the cut had evidently wrong timestamps, a restore included them with a warning, although they could follow `--time`.

**Cause.** The archive does not show when they were sent, and either choice can be wrong ([backup-restorable-times.md](backup-restorable-times.md)).

**Fix.** The restore refuses before its first write, and prints the time that excludes them. `--allow-later-writes` includes them. Without `--time` they are included, because nothing was to be excluded. A timestamp up to 60 s before its object's window counts as right: a stalled primary delivers such entries, and a refusal would follow every stall. [disputed-entry-time.md](disputed-entry-time.md) covers the wrong ones among those.

**Test.** `test_time_that_may_precede_a_write_with_a_wrong_timestamp_is_refused`. The model test passes the option for its seeds with wrong timestamps, for which it has always accepted later writes.

**Cost.** Such a time needs a decision of the operator.

**Two related limits have no fix.** A time whose only copy of an object is damaged cannot be restored. A log cannot wait without limit for a backup that has stopped, because its disk would fill; any timeout leaves a gap at some point. `backup status` reports both, and `restore` refuses those times.

**Review.** An independent model reviewer could not refute the first limit. Once the log is trimmed, the damaged object's bytes exist nowhere else, so withdrawing the time is the only right answer. A second archive avoids it.

The second argument is **refuted** for the timeout of 60 s. `LogCatalog::should_delay_trim` already ignores every hold when space is low, so the disk does not depend on that timeout.
A hold could last until then, and a backup that is down for minutes would leave no gap on a disk with room. It would have to belong to the archive instead of the process,
survive a log node's restart, and be released when the archive is retired. Only the gap after the disk runs short is unavoidable, given that no write waits for the backup.

**A failed attempt** let a hold last 24 hours. A log node cannot tell a backup that is down from one that was stopped for good. After such a stop, `cluster snapshot` timed out, where it succeeds after 60 s
today and in release 0.3. The logs would also grow until their disks are low, and the controller takes no further snapshot of an untrimmed log. So it needs a command that retires an archive, which no existing procedure runs.
The 60 s stay, as the manual states. No time in such a gap was ever reported as restorable.
