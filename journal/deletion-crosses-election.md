# A shard's removal reported lost writes

Found by an independent model tester of clients.

**Symptom.** After a plain resharding to fewer shards, `cluster status` reported quarantined writes on two log nodes. Nothing was lost, because the shard had no slots.

**Cause.** The controller sends the removed log's history with its `DeleteLog`, if the member has followed no later epoch. It judged that from a status that was one round trip old.
A copy that had not applied the new map won an election in between, and the member took that epoch's record for a commit that the shard had lost.

**Fix.** The member repeats the check, and ignores an outdated request. The controller's next request has no history.

**Test.** `LostCommit.DeletionThatCrossesAnElectionQuarantinesNothing` finds `bug_delete_by_outdated_history`. The tester's script forced the race by suspending single threads within 20 ms, which a busy machine does not allow reliably.

**Cost.** None.
