# A resumed node told a deleted user the names of later keys

**Found by** a model tester, with `CLIENT TRACKING ON BCAST` on a paused node.

**Cause.** The node applied the log before it had read the users. Messages and monitors check the lease on the users, and invalidations did not.

**Fix.** Without the lease, `ClientTracker` invalidates all keys and names none. That covers direct addresses, site addresses and endpoints.

**Cost.** One clock read for each invalidation message. Clients of a node without the lease empty their caches.

**Test.** `security/deleted_user_gets_key_names_after_pause`.
