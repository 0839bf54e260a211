# A suspended primary continued with a reverted member

Found by a model reviewer of the [rule for unobserved restarts](unobserved-restart.md).

## Symptom

The primary's machine in site c was suspended with stopped clocks. Sites a and b stored 100 keys and stopped, and log-b1 restarted on a
reverted machine. The primary resumed, served with log-b1 and log-c1, and all 100 keys were missing.

## Cause

The rule applied only to elections. A leader whose clock has not timed out holds none: it sent its `Lead` to any member that reconnected,
and counted its grants. A replica that was suspended in the same way believed that it had observed the restart.

## Fix

- After each reconnect, a copy asks all members for their clocks. If one has advanced over 1 s more than its own, the copy has missed time,
  and its observations end. No observation counts until two members have answered.
- A leader sends nothing to a reconnected member, and counts none of its grants, until the election's rule would count that member.
  If the rule cannot, the leader steps down. Reconfigurations follow the rule too.
- A restarted member grants no lease before its first `Lead`, and a leader steps down if a renewal shows that it has missed time. Both are
  needed because the lease thread has its own connections.

## Failed attempts

`SuspensionFaults` broke the first version in 9 of 1,000 seeds. In eight, a member that had resumed from an image renewed the lease before
the worker had noticed anything, and a read was stale. In one, the clock check was complete with a member that shared the suspension and one that had
rebooted, neither of which could show it. Wall clocks now count across a reboot, and an election waits for each restarted member's answer.

A model reviewer stopped a shard during a site outage with one faulty clock, in two ways. After a jump of a member's elapsed-time clock, the leader's step-down ended
observations on intact connections (`clock_jump_during_site_outage_stops_shard`). And a wall clock that was corrected during a restart counted as missed time
(`wall_clock_step_during_restart_stops_shard`). The wall clock now counts only if the other members could share the copy's suspension, or have reconnected too.

The script used to lose keys only now and then, because the relay delivered the new leader's delayed messages to log-c1. It now restarts
the other data nodes after the isolation, and lost the keys in 3 of 3 runs without the fix.

## Tests

`Suspension.*` and `SuspensionFaults.*`, with `bug_lead_unverified_member`, `bug_observe_with_local_clock` and `bug_grant_lease_before_lead`, and
the script `suspended_primary_continues_with_reverted_member`. Each of the two outages above has a scenario with a deliberate bug too.

## Cost

A member receives entries one round trip later after a reconnect. A primary steps down after a suspension of over 1 s, as it would with a
running clock, and also when a member's elapsed-time clock jumps ahead by that much. While a site is down, a log process whose wall clock steps over 1 s ahead during its restart
counts as unobserved for a copy that may share a machine with the third member. [Reverts that no clock shows](resumed-memory-image.md#what-remains) remain.
