# GLIDE reorders a pipeline after its node crashes (open)

**Found by** an independent model tester of clients.

**Symptom.** Four `SET`s of one key and a `GET` in one non-atomic batch of GLIDE 2.6.2 returned no error, and the `GET` returned an earlier value.
It happened on direct addresses, and on a site address whose own node failed. Handovers, reshardings and failures of other sites did not show it.

**Cause.** While a slot's node is down, GLIDE sends the commands of one batch to different nodes. A capture showed three of them on one port and the fourth on another.
The part that reaches the new primary executes at once, and the rest after its `MOVED`. No connection's order changed.

**Why it is open.** The primary gets valid requests on one connection, and nothing in them tells it of earlier ones on another. Only the client can keep that order. It was not compared with Valkey.

**Test.** `clients/glide_reorders_redirected_pipeline` is an expected failure.

**Review.** An independent model reviewer agrees that the server cannot order two connections. An endpoint and a router present one primary, so GLIDE has no second node for a part of its batch.
The workload `glide-batch` of `test_router_faults.py` runs on both.
