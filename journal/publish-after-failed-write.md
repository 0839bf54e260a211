# Bug: a message was delivered although the write before it had failed

**Found by** an independent model tester of clients and site addresses.

**Symptom.** In the pipeline `SET`, `PUBLISH`, subscribers got the message after `SET` had got `MOVED` on a direct address, or `UNCERTAIN` on a site address.

**Cause.** A message waited only for the records of its connection. A refused write has none, and a gateway waited for any answer.

**Fix.** After a write gets `MOVED`, `CLUSTERDOWN`, `READONLY`, `OOM` or `UNCERTAIN`, the requests that the node has received so far publish nothing. `PUBLISH` gets the write's error, so a client that resends the write resends the message too. After `UNCERTAIN` it gets an error that no client retries. The messages of scripts and transactions are dropped.

A request that arrives after the write has failed cannot be told from one that the client sent after reading the error, so it publishes.

**Tests.** `tests/regression/clients/publish_after_redirected_write.py`, `publish_after_failed_write_on_site_address.py` and `test_only_the_pipeline_of_a_redirected_write_publishes_nothing`.

**Cost.** On a connection that several callers share, one's failed write can make another's `PUBLISH` fail.

**Correction.** A second model tester showed that a gateway's own refusal also dropped the messages of earlier unanswered requests. Each request now has its own flag (`message_before_failed_write_is_dropped.py`).

**What remains.** A third model tester showed that a script behind another caller's `MOVED` write succeeds, and silently loses its message (`script_message_is_dropped_behind_moved_write.py`, an expected failure).
Delivering the messages of a script that has written would break the promise above, since the node cannot tell whose write a message announces. Refusing every script there would give it the redirection of another slot. Neither was built.

**Review.** An independent model reviewer **refutes** the second objection: the refusal need not repeat the write's `MOVED`. `CLUSTERDOWN` says that nothing was executed, so the client can resend the script with its message.
That has not been tried, and would leave only the requests that a gateway had already forwarded. Release 0.3.0 delivered these messages.
A model reviewer suggests a fix that keeps the promise, and has not been tried: undo a request that has published there, and answer `CLUSTERDOWN`.
