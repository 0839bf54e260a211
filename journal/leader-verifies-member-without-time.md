# A leader trusted a member that had resumed from an image without a time

**Found by** a model's review of commit ca584b05, which had relaxed a safety rule after a test failed. **The relaxation was unsafe.** The simulator shows that; it was not reproduced with real processes.

## The relaxed rule

While a member is missing, one that [reports no time](resumed-site.md#a-member-without-a-time) counts as having missed time. The commit exempted every leader that had itself missed no time, because "it holds the lease that such a member honors".
That lease may have ended long ago. A leader without a majority steps down only after four leases, and another can be elected after one.

## The run

With `log.lease_duration = "1s"`, log-b1 restarts, follows the leader in site a, and is imaged before it has been sent the time. Site a is cut off for 3 s, while sites b and c commit up to LSN 10,210.
Log-c1 stops, and log-b1 resumes from its image. The former leader verifies it, and serves again from LSN 6,663, although the member's clock is 3 s behind. With the default lease, only a partition of 1 to 1.2 s fits.

## Options

| Option | Outcome |
|---|---|
| Undo the commit | Not chosen. A leader of a new cluster would again step down when two members reconnect in turn, which failed `test_only_remaining_log_node_extends_no_lifetime`. |
| Exempt a leader only while its lease has never lapsed | Rejected by reasoning. A pause of two members for longer than the lease would depose it. |
| The leader compares the member's elapsed-time clock with its own | Chosen. The shard time only stands in for that comparison, for a copy that has no earlier reading. |

## Fix

A leader verifies a member without a time only if it has verified that member before, and the member's clock has fallen behind its own by at most 1 s across each reconnect since. Its own clock must have missed no time, as before.
It also verifies nobody while any member reports a later leader, even one whose clock has yet to answer.

**Test.** `Suspension.LeaderDoesNotVerifyMemberWithoutTimeThatResumesFromImage`, whose deliberate bug is the rule of that commit.
