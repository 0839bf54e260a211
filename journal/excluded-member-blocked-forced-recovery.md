# An election that could not win blocked the forced recovery

Found by the simulator, in seed 104662 of `LogFaults.CopiesConvergeAfterForcedRecovery`. It was not reproduced with real processes.

## Symptom

Two members were wiped, one of them excluded, and the third had restarted unobserved. The candidate lost one ordinary election after another, and never forced one.

## Cause

The plan of an election counted the excluded member's status as the [verification](unobserved-restart.md) of the sole source. The count of the
promises did not, because an excluded member never promises.

## Fix

Neither counts it.

## Tests

`ForcedRecovery.ReplacesElectionWithUnverifiedSoleSource`, with `bug_verify_with_excluded_member`.

## Cost

None.
