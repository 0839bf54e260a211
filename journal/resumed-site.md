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
