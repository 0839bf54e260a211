# A restarted gateway missed writes that it had acknowledged

**Found by** an independent model tester of the log and of elections.

**Symptom.** `INCR` on a site address returned 20. All sites restarted, and `READONLY` and `GET` on that address returned 18. Nothing was lost.

**Cause,** from reading. `may_read_locally` relies on LSNs that start at 0 in a new process. The copy serves once it has reached the commit LSN that the members have stored, which lags the acknowledged writes.

**Status.** It is open. Forwarding each read until the copy has applied the fence of its first stream has not been tried.

**Test.** `clients/restarted_gateway_misses_own_write` is the expected failure.
