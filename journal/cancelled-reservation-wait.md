# A cancelled request kept waiting for its reservation

**Found by** the simulator, in seed 8620045 of the runs with reservations.

**Symptom.** The run never ended. On a real node, a worker that closes a copy would wait for the reservation's decision or its timeout.

**Cause.** `wait_for_reservations()` polled without checking for cancellation, while the worker waited for its thread to end.

**Fix.** Each poll checks it.

**Test.** `WriteLimitsTest.RequestThatWaitsForLogSpaceCanBeCancelled`.

**Cost.** None.
