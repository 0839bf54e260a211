# Bug: an invalidation waited behind a blocked command

**Found by** an independent model tester of clients and site addresses.

**Symptom.** A tracking client of a site address that was blocked in `XREAD BLOCK 0` got no invalidation after a failover, or if one was due just after it had sent the command.

**Cause.** An invalidation must follow the replies to earlier reads, so it waits behind every unanswered request. It was also written ahead of them only if the gateway knew already that the request was blocked. A blocking command that ran on another thread had the same gap on a direct address.

**Fix.** When a request blocks while an invalidation waits behind it, the client is told at once to invalidate all keys.

**Tests.** `tests/regression/clients/invalidation_held_behind_blocked_command.py` and `invalidation_held_behind_new_blocking_command.py`.

**Cost.** Such a client loses its whole cache.
