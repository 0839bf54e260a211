# `force-recover` found no shard just after a log node had gone silent

**Found by** a model developer who ran the [regression scripts under stalls](timeouts-in-log-rules.md#scripts).

**Symptom.** A shard had lost two members and had no primary. The command printed "No selected shard needs a forced recovery", and exited with 0.

**Cause.** It decided by one status. A shard needs a forced recovery only once the reporting node's own link to the member has timed out, which takes up to 1.2 s.

**Fix.** The command repeats the status for up to 3 s while a shard has no primary and no shard needs a recovery, or while the nodes disagree on whether a member of such a shard is reachable.

**Test.** `log/force_recover_overlooks_silent_member`.

**Cost.** The command takes 3 s longer if a shard has no primary for another reason. A shard whose primary has yet to step down still needs no recovery.
