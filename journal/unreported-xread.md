# Bug: an XREAD with `$` that had not blocked yet skipped the entries of a failover

**Found by** the model that made the [first fix](xread-resend-skips-entries.md), as its remaining case.

**Symptom.** A client of a site address sent `XREAD BLOCK 0 STREAMS events $` while the primary was paused. It never got an entry that was added later, before the failover ended, and saw no error.

**Cause.** No primary had reported the IDs, so the next one resolved `$` when the resend arrived.

**Fix.** The gateway reads the last IDs from its copy when the request arrives, and again once it has applied a fence that it requested after that. The state at the arrival lies between these two.
If they are equal, it sends the request with those IDs. Otherwise, or if its copy cannot tell, it answers `CLUSTERDOWN`.
A request that arrives after the gateway has asked for the fence is left to the primary, and is sent before those of other clients.

| Rejected | Why |
|---|---|
| Always use the first IDs | A lagging copy would return entries from before the request. |
| Always use the second IDs | Another site's gateway can have added an entry by then. |
| Compare the entry's time with that of the arrival | That needs synchronized clocks. |
| Refuse every such request | Most streams are idle during a failover, and a stock client's retry would skip more. |

**Tests.** `clients/unreported_xread_skips_entries`.

**Cost.** A lookup on the gateway for each `$`. On a stream that changes during a failover, such a read now gets an error. A client that retries it with `$` starts from the end again.
`clients/unreported_xread_is_refused` is an expected failure: without a primary, nothing orders the request and an entry that another site adds meanwhile.
