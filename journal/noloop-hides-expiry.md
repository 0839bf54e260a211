# Bug: NOLOOP hid an expiry that the client's own request had met

**Found by** an independent model tester of clients and site addresses.

**Symptom.** A cache kept an expired key for good if its own `PTTL` or `EXPIRE` was the first request after the deadline. Valkey has the same gap.

**Cause.** Every change during a request counted as a write of its client.

**Fix.** A primary reports an expiry without a writer. The log does not distinguish one, so the primary tells a gateway which requests of a `NOLOOP` client have deleted expired data, and that client then invalidates all keys.

**Tests.** `tests/regression/clients/noloop_misses_expiry_by_own_request.py`.

**Cost.** That invalidation, and a new item on the link, which a primary sends only to a gateway that asks for it.
