# A second forced recovery ignored the only intact log

Found by an independent model tester of the log.

**Symptom.** A forced recovery left log-c1 out, and its source failed before the empty third member had copied the log. When log-c1 returned, a second recovery emptied the shard and exited with 0.

**Cause.** The first recovery had marked the log of log-c1 as obsolete, and no election looked at such a log.

**Fix.** A forced election compares an obsolete log by its position, unless a promiser has a commit that conflicts with it. Any record of the first recovery outranks it. `status` shows its end in that case.

**Cost.** None.

**Tests.** `ForcedRecovery.AdoptsLogThatUnfinishedRecoveryHasLeftOut`, with `bug_ignore_obsolete_log`, and `log/second_recovery_ignores_returned_log`.
