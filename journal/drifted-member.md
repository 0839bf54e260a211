# A member whose clock had drifted blocked an election

Found by a model reviewer of the [rule for missed time](resumed-memory-image.md), which caused it.

## Symptom

Site c was cut off while the clock of log-c1 lost 1.35 s. Site a then failed and site c returned. The shard had no primary until site a was back.

## Cause

A member that is over 1 s behind counts as resumed from an image. Data-c1 had stayed connected to it and knew better, but log-c1 was excluded, so only the tie-breaker data-b1 could win.

## Fix

A revert breaks a member's connections to other machines. While a member is missing and there is no leader, a copy therefore sends the latest member's time to one that is behind, if it has observed
that member on the same connection from another machine. The message can only arrive if there was no revert. The member advances its time, and so counts for every candidate.

| Other option | Why it lost |
|---|---|
| Allow for 10% of drift | The allowance grows with the wait, so a resumed member is accepted after a while |
| Accept a member whose wall clock is right and has not stepped | It would pass the script, but Linux's two clocks drift together |

## What remains

If no such copy exists, or its clock has lost the same time, the site is in the state of [one that has resumed from images](resumed-site.md). Electing would lose writes in that run. `status` names the member, and
both the third site's return and `force-recover` end the outage without a loss.

## Tests

`Suspension.CopyCorrectsDriftOfMemberThatStayedConnected` and `CopyDoesNotCorrectClockOfResumedMember`, each with a deliberate bug, and the script `drifted_member_blocks_election`.
`drifted_site_blocks_election` is the expected failure for the rest.

## Cost

One Protobuf field, which 0.3 ignores.
