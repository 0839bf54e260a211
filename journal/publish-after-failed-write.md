# Bug: a message was delivered although the write before it had failed

**Found by** an independent model tester of clients and site addresses.

**Symptom.** In the pipeline `SET`, `PUBLISH`, subscribers got the message after `SET` had got `MOVED` on a direct address, or `UNCERTAIN` on a site address.

**Cause.** A message waited only for the records of its connection. A refused write has none, and a gateway waited for any answer.

**Fix.** After a write gets `MOVED`, `CLUSTERDOWN`, `READONLY`, `OOM` or `UNCERTAIN`, the requests that the node has received so far publish nothing. `PUBLISH` gets the write's error, so a client that resends the write resends the message too. After `UNCERTAIN` it gets an error that no client retries.

A request that arrives after the write has failed cannot be told from one that the client sent after reading the error, so it publishes.

**Tests.** `tests/regression/clients/publish_after_redirected_write.py`, `publish_after_failed_write_on_site_address.py` and `test_only_the_pipeline_of_a_redirected_write_publishes_nothing`.

**Cost.** On a connection that several callers share, one's failed write can make another's `PUBLISH` fail.

**Correction.** A second model tester showed that a gateway's own refusal also dropped the messages of earlier unanswered requests. Each request now has its own flag (`message_before_failed_write_is_dropped.py`).

**Scripts and transactions.** A third model tester showed that a script behind another caller's `MOVED` write succeeded and silently lost its message, which release 0.3.0 delivered.
Delivering it would break the promise above, since the node cannot tell whose write a message announces. As a model reviewer suggested, a request that has published there is now undone and refused, and a block with `PUBLISH` is refused before it executes.
The tests are `script_message_is_dropped_behind_moved_write.py` and `test_publisher_behind_a_redirected_write_is_refused_as_a_whole`.

The error after `MOVED` is `CLUSTERDOWN`: a script that followed another slot's redirection would be a failed write on the next connection, and refuse the scripts there. The cost is that a client that does not retry `CLUSTERDOWN` reports it, and that GLIDE delayed such a script by up to 3.9 s in a resharding.
node-redis reported 541 such errors in that run, so it gets the `MOVED`: it routes a resend by its key.
So does redis-py, whose asyncio pipeline may repeat successful writes after `CLUSTERDOWN`.

**Forwarded requests.** The primary did not know of a failure that a gateway had seen, so a forwarded script or block was applied, and the gateway dropped its messages.
The gateway now names each request behind a failure to the primary, also on a new stream, and the primary undoes one that publishes.
That report comes too late for a write that the primary itself refuses, so the primary applies the rule until the gateway acknowledges that reply.

Such a refusal does not count as another failed write. The gateway learns of it a round trip later, so each refusal would refuse the requests in flight, without end on a busy connection.
The tests are `forwarded_script_message_is_dropped.py` and `forwarded_publisher_is_applied_without_message.py`. The cost is one new item type, which only a primary that supports cluster version 3 gets.

**What remains.** A request that has executed before the earlier write fails, which takes a fault, cannot be refused. Neither can one on a primary of 0.3.0. Their messages are dropped, as the promise requires.
