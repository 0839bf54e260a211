# Bug: a drain restarted the timeout of a waiting pop, and GLIDE got overdue pops

**Found by** a model tester who recorded histories, and a model review of [the earlier fix](restarted-blocking-timeout.md#review).

**Symptom.** A drained cluster endpoint answered a pop that had waited for 3 s with `MOVED`. GLIDE resent it with its whole timeout, and discarded the element that arrived after its own deadline.
Without `nolatepops`, a pop that a failover had delayed beyond that deadline also took an element.

**Cause.** `ResendGuard` turns such a `MOVED` into `UNBLOCKED`, but guards no forwarded command. The probe in place of an overdue pop needed the user's flag.

**Fix.** The endpoint answers a timed pop that has waited for 250 ms with `UNBLOCKED`. A client that names itself as GLIDE gets the probe once its pop is 0.5 s overdue, when GLIDE has already failed the call.

**Cost.** One error for each waiting pop in a drain.

**What remains.** ioredis does not say whether it uses `blockingTimeout`, so it needs `nolatepops`. Nothing helps a pop that has executed.

**Tests.** `endpoint/drained_endpoint_redirects_waiting_pop` and `PopThatGlideHasGivenUpTakesNothingInAResend`.
