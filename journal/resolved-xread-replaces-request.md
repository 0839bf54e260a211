# Bug: a router resent an answered XREAD in place of the next request

**Found by** three model testers independently: by reading, by a stalled endpoint, and in a recorded history.

**Symptom.** After `XREAD BLOCK` and a change of endpoint, the connection's next request got the reply of a second `XREAD`. 24 of 24 `SET` returned nil and never applied.

**Cause.** The update with the resolved IDs named no request. If it shared a chunk with the `XREAD`'s reply, the router removed the `XREAD` and applied the update to the next request.
Merging a muted answer into a chunk with an update had the same effect.

**Fix.** `StateUpdate::resolved_stamp` names the request. Two further rules cover release 0.5.0, which neither sends nor reads that field:

- An endpoint drops the update once its request is answered, and merges nothing into a chunk that has an update.
- A router applies an update without a stamp only if its chunk answers no request.

**Not built.** The router could keep its client's bytes, and send the IDs in a field. An endpoint of 0.5.0 would ignore that field, so the replacement would have to stay beside it.

**Cost.** With an endpoint of 0.5.0, a valid update that shares its chunk with earlier replies is dropped. The resend then has `$`, and is refused if it may have missed an entry.

**Tests.** `router/resolved_xread_replaces_next_request`, and the two tests of updates in `tests/unit/router/session_test.cc`.
