# Bug: a READONLY read was older than a keyspace event

**Found by** an independent model tester of clients and site addresses.

**Symptom.** A client of a site address got the `set` event of a key, and then read the previous value.

**Cause.** The event is faster than the log's feed, and the gateway did not learn of its commit, so the lagging copy answered.

**Fix.** The primary reports its commit ahead of each event. The gateway forwards reads until its copy has applied that.

**Tests.** `tests/regression/clients/readonly_read_is_older_than_keyspace_event.py`.

**Cost.** With keyspace events, more `READONLY` reads go to the primary.
