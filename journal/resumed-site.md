# A whole site resumed from memory images, and elected its old log

Found by a model developer who checked the [correction of drift](drifted-member.md) for safety, and then reproduced with real processes.

## Symptom

With site c cut off, sites a and b stored 100 keys. Site a stopped, and log-b1 and data-b1 resumed together from earlier images. All 100 keys were missing, although the clock of log-c1 showed the missed time.

## Causes and fixes

| Cause | Found by | Fix |
|---|---|---|
| A copy that had missed time still observed a member on another machine whose connection answered. Both ends of that connection had resumed. | Reading the code | Only a connection to another site counts. A member in the copy's site is observed again unless it is behind. |
| A member that had restarted, and was cut off between its first `Lead` and the leader's time, reported no time at all | The first version of the script | It reports its wall clock once its lease has ended |
| A resumed leader reconfigured before the clocks had answered, and trusted a member that it had verified before the image | One of 2,000 seeds, after the first fix | No verification counts until the clock check is complete |

## Tests

`Suspension.SiteThatResumesFromImagesNeedsThirdMember`, `RestartedMemberShowsMissedTimeWithItsWallClock` and `SuspensionFaults.ResumedSiteLosesNoCommit`, with a deliberate bug for each cause,
and the script `site_resumes_from_memory_images`, which lost the keys in 3 of 3 runs without the fix.

## Cost

While a site is down, a second site whose machines are all suspended for over 1 s stops its shards, unless a sole source exists or a copy in the third site has kept its connection.

## A member without a time

The script failed once on an overloaded machine. The leader sends no time that it doubts, and a member takes none just after a stall, so the image had never received one.
Such a member reports no time while it honors a lease. The lease in an image has not ended on its own clock, but the candidate had other machines' evidence of its end, and elected without comparing any clocks.

Delays around the end of the partition did not reproduce it in 34 runs. An image from the first second after the member's restart lost the keys in 4 of 8 runs, and also with release 0.4.0.

| Option | Result |
|---|---|
| The member always reports its wall clock | Not built: one wrong wall clock would make both other members count as behind, and log nodes of release 0.4 would still report nothing. |
| While a member is missing, one without a time counts as having missed time | Chosen. 0 of 30 runs lost the keys. |

At first a leader applied that rule too. It then stepped down when two members of a new cluster reconnected one after the other, which failed `test_only_remaining_log_node_extends_no_lifetime`.
Release 0.5 let a leader apply it only after it had missed time itself, which [lost writes](leader-verifies-member-without-time.md).

The cost is a wait for that lease, if a site fails within about a second after an unobserved member's restart.
`Suspension.MemberWithoutTimeNeedsThirdMember` has the deliberate bug, and `site_resumes_from_images_without_time` is the script, which failed in 2 of 14 runs without the fix.
