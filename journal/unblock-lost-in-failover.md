# Bug: CLIENT UNBLOCK was lost in a failover

**Found by** an independent model tester of clients and site addresses.

**Symptom.** On a site address, `CLIENT UNBLOCK` returned 1 just after the primary had paused, and the client stayed blocked.

**Cause.** The gateway sent `kUnblock` once and kept no state, so the next stream got only the blocking command.

**Fix.** The gateway keeps the unblock with the request's sequence number, and sends it again whenever a primary reports that request as blocked.
It sends none for a request that a closed client has abandoned, because the primary would continue with that client's later requests.

**Test.** `tests/regression/clients/client_unblock_lost_in_failover.py`.

**Cost.** None.
