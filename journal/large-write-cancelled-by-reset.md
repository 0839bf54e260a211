# Bug: a reset connection cancelled a large write on a site address

**Found by** an independent model tester of clients and site addresses.

**Symptom.** `ZUNIONSTORE` of 600,000 members had no effect if its client closed the connection with a reply unread. On a direct address it completes.

**Cause.** A forwarded fork was cancelled whenever its client was gone. That is needed only when the stream ends, because the gateway then resends the request.

**Fix.** The fork is cancelled when its stream no longer exists.

**Tests.** `tests/regression/clients/large_write_cancelled_by_close_on_site_address.py`.

**Cost.** None.
