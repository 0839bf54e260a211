# A corrected wall clock hid the revert of a newly started log node

Found by a model developer who listed the [rules that depend on time](timeouts-in-log-rules.md), and reproduced in the simulator.

**Symptom.** A log process resumed from an image, its wall clock was corrected, and it elected a log without acknowledged writes while their other holder was down.

**Cause.** A member reports its wall clock until a leader has [sent it the time](resumed-memory-image.md). That takes about 2 s after a start, and longer after any stall. An image from that period showed no missed time once NTP had corrected it.

**Fix.** Such a member reports at most its wall clock at the start, advanced by its elapsed-time clock.

**Test.** `Suspension.CorrectedWallClockHidesNoMissedTimeOfRestartedMember`, with a deliberate bug.

**Cost.** A log node that starts with a wall clock over 1 s behind counts as restarted until a leader has sent it the time, even if the clock is corrected sooner.
