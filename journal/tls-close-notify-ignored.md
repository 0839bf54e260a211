# Bug: a node ignored TLS close_notify

**Found by** an independent model tester of system calls, TLS and other dependencies.

**Symptom.** The `BLPOP` of an asyncio client that had closed its connection took an element, which was lost. Closing took that client 30 s.

**Cause.** The node waited for the end of the TCP stream, while asyncio waits for the node's close_notify before it ends that stream. The node never sent one.

**Fix.** close_notify ends the input, also for a connection that moves between workers. A node sends its own before an orderly close.

**Tests.** `tests/regression/clients/blpop_pops_after_tls_close_notify.py`.

**Cost.** One more record for each closed connection.
