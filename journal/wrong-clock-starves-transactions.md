# Bug: a wall clock that was ahead starved its node's transactions

| | |
|---|---|
| Symptom | After one node's clock had been an hour ahead for one request, its contended transactions waited for 30 s and got `UNAVAILABLE`. |
| Found by | A model tester, before any release |
| Cause | A transaction's age was its first attempt number, which follows the wall clock and the floors of homes, and never decreases. So every later transaction of another node was older. |
| Fix | Ages are separate from attempt numbers. They follow the wall clock, corrected by the shard's time in the replies of `PREPARE`. A request whose age is in the future is refused in place of waiting, so that its front learns the time. |
| Options | The plain wall clock would repair only a clock that has been corrected. Safety depends on neither: an age only orders the waits. |
| Tests | `endpoint/fast_wall_clock_starves_transactions`, `AgeFollowsTheTimeOfAParticipant`, `AgeFollowsTheWallClockAndNotTheFloorOfAHome`, and `AgeInTheFutureNeverWaits` with `bug_wait_with_future_age` |
| Cost | 7 bytes in each reply of `PREPARE` |
