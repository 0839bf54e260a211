# `status` advised a forced recovery that was not needed

**Found by** two model testers. No write was lost, but the advice leads to a command that can lose some.

| Symptom | Cause | Fix |
|---|---|---|
| `needs_forced_recovery` is set in the second before a shard elects by itself | The diagnosis counted voting members. A bypass of an exclusion, a sole source and a predecessor elect with fewer, and only a copy knows whether it can. | Each copy without a live leader applies the planner's rules as if the leases had ended, and reports the members of its quorum. There is no advice while any copy has one. |
| With one route between two sites down, `status` reports no primary and advises `force-recover` for a shard that takes writes. The command then timed out in 17 of 17 calls. | The diagnosis knew only the primaries that the reporting node reaches | A copy reports which members honor an elected leader's lease. `status` then names the unreachable primary as the problem, and `force-recover` does not select the shard. |

Reporting a planned election instead would have left the advice on during each lease, and counting the excluded member would have hidden it while its tie-breaker is down.

The two flags are Protobuf fields of `MemberStatus`, which release 0.5 ignores. Its copies set neither, so they cause the earlier advice.

**Cost.** After a primary's machine fails together with the quorum, the advice comes one lease later. `force-recover` waits up to 3 s for that.

**Not changed.** `/ready` of a node without a route to a shard's primary stays 503. Its direct clients cannot reach that primary either.

**Tests.** `ShardWithOneVoter`, the simulator's `TieBreakerReportsQuorumWithSoleSourceBeforeItsElection` and `CopyReportsMemberThatFollowsUnreachableLeader`, and the scripts `status_advises_needless_forced_recovery` and `status_advises_forced_recovery_of_serving_shard`.
The first script's own case now [waits](witness-hides-restored-machine.md), so it only shows that the advice is right there. The simulator covers a shard that elects.
The script `force_recover_fails_after_election` already passed with the fix in [forced-recovery-races.md](forced-recovery-races.md).
