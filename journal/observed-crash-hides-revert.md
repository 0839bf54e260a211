# A copy trusted a reverted member because it had seen the other holder crash

Found by an independent model tester of the [fix for a stalled holder](election-outlasts-stalled-holder.md).

**Symptom.** Log-a1 and log-c1 stored 10 keys, and log-c1 and the primary crashed at once. Log-a1 went silent, and restarted from an image. A running copy elected a log without the keys.

**Cause.** The copy had [observed](unobserved-restart.md) log-c1 until its crash, and so trusted the restart of log-a1. But its last status of log-c1 was older than the writes.

**Fix.** When a member stops, the copy asks the others for their statuses. Its observation counts only for members that were still observed afterwards, whose sync marks therefore cover its last commit.

**Failed attempts.** New simulator seeds found two mistakes in the first version. It sent the watches without a clock check, so a suspended leader passed on its outdated time (`SuspensionFaults` seed 619346).
It also distrusted a member that had connected before the holder's last answer, which the recorded log ends already cover (`ToleratedFaults` seed 604948).
A second model tester showed that it stopped every shard when the first of two failed sites returned. A member that the last status excludes is now exempt (`log/returning_site_stays_recovering`).

**Tests.** `LostCommit.ObservedStopOfHolderVerifiesNoSilentMember`, with a deliberate bug, and `log/observed_crash_of_holder_hides_revert`.

**Cost.** If one log process stops while another is silent or unobserved but not yet excluded, and that one then restarts, the shard waits for the first or for `force-recover`.
