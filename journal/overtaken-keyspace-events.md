# An endpoint delivered keyspace events out of order

**Found by** a model tester, in a recorded history with a partition of 245 ms.

**Symptom.** The event of `key:131` followed that of `key:299`. With one route cut, `SET`, a slot move and `DEL` gave `del` and then `set`.

**Cause.** An endpoint has a [feed](endpoint-feeds.md) from every copy, and passed on the data of each. A deposed primary's or a former owner's last events were still in their link when the successor's arrived.

**Fix.** Each item has the epoch of its sender's last commit. An event also has its slot and the ID of the sender's last move, which both shards of a move record, so it ascends from one owner to the next.
The endpoint drops an event or a line of `MONITOR` below the values that it has delivered for that shard or slot. Invalidations are never dropped.
A forced recovery can lower both values, so the rule spares the feed that set them and all later feeds.

| Rejected without building it | Why |
|---|---|
| The epoch in the heartbeat | A primary's own epoch can exceed its successor's after a failed reconfiguration. A committed one cannot. |
| Close a feed when its shard loses slots | It loses events of the other slots at every move, and the close is as late as the events. |

**Cost.** A few bytes and a slot computation for each event, and 384 KiB for each endpoint's worker while it has a subscriber of events. The fields are unused integers of the item, which release 0.5 ignores and sends as 0. Its events are not ordered.

**Tests.** `FeedOrderTest` and `endpoint/keyspace_events_arrive_out_of_order`. Only the unit test has the slot move.
