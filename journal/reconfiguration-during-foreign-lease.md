# A returning member caused a loop of reconfigurations, and a false quarantine

**Found by** a model tester.

**Symptom.** A log node reboots, and its shard changes its primary meanwhile. With `log.lease_duration = "3s"`, its return took 123 to 127 epochs. It then quarantined its intact log, and `status` advised writing the old values again.

**Cause.** The leader reconfigured while the member's incarnation differed from the membership's. A restarted member honors the former leader's lease, so the plan kept the old incarnation, and the other two members let it succeed every 25 ms.
That pushed the member's epochs out of the history of 64. After an election that skipped epochs, such a member cannot show that its commits were kept.

**Fix.** A serving leader starts no reconfiguration for an incarnation whose node honors another copy's lease. The other triggers cannot loop, because one higher epoch ends each of them.

**What remains.** A member that really misses 64 epochs, and an election that skipped some, still [quarantines its log](conflict-older-than-history.md).

**Tests.** `ExclusionRule.LeaderWaitsForForeignLeaseOfReturningMember`, with a deliberate bug, and the script `rebooted_member_quarantines_kept_writes`.
