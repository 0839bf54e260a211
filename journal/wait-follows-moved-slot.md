# `WAIT` counted the replicas of another shard

**Found by** a model tester.

**Symptom.** On an endpoint, `WAIT 2 0` returned 2 at the move of an unrelated slot, while a replica still had the old value.

**Cause.** `WAIT` is sent once for each written shard, addressed by one slot. The resend followed that slot to its new shard, and nobody asked the old one again.

**Fix.** If that slot's shard has changed when the reply is handled, the endpoint groups the request's slots again and asks their shards. A reply that waited behind another one is also distrusted after two changes of routes, because its slot may have moved back.
The first reply of a round never waits, so changes elsewhere cannot repeat a `WAIT` for ever.

A scoped request, as for `DBSIZE`, would be exact by itself. It was not built: `WAIT` suspends its session, which a scoped reply does not support, and primaries of release 0.5 would need the old path.

**Cost.** Each further round has the whole timeout.

**Tests.** `ReplicaWaiterTest` and `endpoint/wait_follows_moved_slot_to_other_shard`.
