# A forced recovery timed out on a corrupt snapshot

Found by a model developer while fixing the [recovery of a corrupt log](forced-recovery-of-corrupt-log.md).

**Symptom.** Two members were wiped, the third had a trimmed log and a corrupt snapshot, and all data nodes had restarted. Each `force-recover` timed out, and advised repeating it.

**Cause.** No copy could load, and the status did not show the command why.

**Fix.** The status reports `is_snapshot_corrupt` for each member. The command stops waiting for a shard that has no replica and only that snapshot, recovers the others, and names the corruption.

**What remains.** The shard stays down, because the records in the corrupt section exist nowhere else. Serving the intact sections or an empty shard was rejected: the first is a state that never existed, and the second would make
`--accept-data-loss` erase a shard whose log the operator was shown as reachable. The command still times out for the system shard, whose loaded copies the status does not list, and for two snapshots with the same corrupt section.

**Test.** `log/forced_recovery_of_corrupt_snapshot_times_out`.

**Cost.** One field of the status.
