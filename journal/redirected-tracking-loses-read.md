# A read of a client that tracks with REDIRECT lost its registration

Found by an independent model tester of clients.

**Symptom.** On a site address, a cache that used `CLIENT TRACKING ON REDIRECT` stayed stale for good, without any fault.

**Cause.** A key is registered when the gateway forwards its read. A change that the gateway applied before the primary executed the read ended the registration.
Without `REDIRECT`, that invalidation waits behind the reply. With it, the message left at once, and the client then cached a value that nothing tracked.

**Fix.** With `REDIRECT`, the tracker keeps the read keys of each request until its reply. It registers and invalidates those that have lost their registration meanwhile. That also covers evictions,
invalidations of all keys, and blocked or slow reads on a direct address.

A first version repeated each invalidation after the replies in flight. Two connections have no common order, so the repeat could still come first, and the key stayed untracked.

**Test.** `clients/redirected_tracking_loses_forwarded_read`.

**Cost.** One more copy and lookup of each key that such a client reads.
