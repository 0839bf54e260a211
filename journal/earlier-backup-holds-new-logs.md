# The backup of an erased cluster held the logs of its successor

**Found by** a model that followed the manual as an operator.

**Symptom.** A cluster was erased and created again on the same machines. If its backup kept running, the new cluster had the old archive's durable hold, and trimmed no log until `backup retire`.
If a supervisor kept restarting that backup, `cluster snapshot` timed out while the status showed no problem.

**Cause.** A log node accepts any archive's hold until it knows its cluster ID, and the backup kept requesting it from the empty nodes. The node never compared the ID in the hold of a process, which lasts for 60 s.

**Fix.** The backup asks for the creation of a durable hold only if its last query has found the archive's cluster. Before a trim, a log node releases the processes' holds that name another cluster.
Refusing holds until the node knows its ID [has failed before](durable-trim-holds.md), and retiring a hold on a mismatch could spread from one misidentified node and leave a gap in an archive.

**What remains.** A backup that makes no query between the erasure and `init`, as when it is paused, can still create the hold. The status reports it, and `backup retire` ends it.

**Test.** `test_backup_of_an_earlier_cluster_holds_no_log`.

**Cost.** After a failed query, a log node that lacks the durable hold gets it one request later.
