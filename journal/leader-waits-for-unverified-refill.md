# A leader without a quorum prevented a forced recovery

Found by a regression script, which failed in one of nine runs.

**Symptom.** A log node restarted during its refill while another site was down. The shard refused all requests, but `status` showed a primary, so `force-recover` did nothing.

**Cause.** The leader sent nothing to the unverified member. It stepped down only for a voting one, and expected a reconfiguration to verify any other, but none was due. The member still answered its lease renewals.

**Fix.** The leader also steps down for an unverified member that has followed its current epoch under the same incarnation.

**Cost.** None.

**Tests.** `ForcedRecovery.IsPossibleIfRefillingMemberCannotBeVerified`, with `bug_wait_for_unverified_refill`.
