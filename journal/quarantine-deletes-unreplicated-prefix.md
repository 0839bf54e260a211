# A returning member deleted the second copy of a recovered log

Found by an independent model tester of the log.

**Symptom.** A member with one extra record returned while a forced recovery was refilling an empty one. It quarantined that record, and deleted the rest. The recovery's source then failed, and all 100 keys were lost.

**Cause.** A quarantine deletes the records that the leader has too, although only one disk has those until the forced epoch commits.

**Fix.** If all three members have promised, the `Lead` of a forced election does not name such a member. The first reconfiguration does, which follows the first commit.
If the quorum needs the member, it quarantines its whole log. Refusing the `Lead` would have blocked that election for good.

**Cost.** In the second case the quarantine also holds records that were not lost.

**Tests.** `ForcedRecovery.DivergedMemberKeepsLogUntilOthersCommit` and `DivergedMemberOfQuorumQuarantinesWholeLog`, each with a deliberate bug, and `log/quarantine_deletes_unreplicated_prefix`.
