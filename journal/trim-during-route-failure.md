# Bug: a trim during a route failure failed the writes of site clients

**Found by** an independent model tester of recorded histories.

**Symptom.** If a snapshot followed within a second of a failed route, every write in flight on a site address got `UNCERTAIN`.

**Cause.** The gateway's copy still took its feed from its own member, which received nothing. The third site's member delayed trims only for its own feeds, so it trimmed past that copy, which then skipped its receipts by loading the snapshot.

**Fix.** A copy that forwards requests says so in its `Watch`. Every member delays a trim for such a copy, if it still has the entries that the copy needs.

Waiting for every copy without a feed was tried first. Copies report their positions once a second, so that delayed nearly every trim under writes.

The first fix took that flag from the request for early replies. It was therefore missing with `server.early_replies = false`, and from the end of
a stream until the next one opened, which is when the receipts matter. It is now a flag of its own, and outlasts the stream while the gateway has clients.

**Tests.** `snapshot_during_route_failure_fails_site_writes.py` and `trim_fails_site_writes_without_early_replies.py` in `tests/regression/clients`.

**Cost.** The trims of a shard with site clients happen up to 2.5 s later, and a lagging gateway delays them for at most 2 minutes. No trim waits while a disk is short of space. `Watch` has a new field, which release 0.3 ignores.
