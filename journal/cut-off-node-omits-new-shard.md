# A cut-off node reports a topology without the new shards (open)

**Found by** an independent model tester of the core.

**Symptom.** A site was cut off from the other nodes during a resharding from one to four shards, and the client still reached all sites. `CLUSTER SLOTS` in that site kept listing two shards.
`DBSIZE` on them counted 1,000 of 2,000 keys, and `FLUSHALL` left the rest. A data node that resumes after a pause gives such a topology briefly, also on its site address.

**Cause.** A node answers from its last cluster map, however old that is. A new shard takes its first slots 0.5 s after it is listed, without evidence that every node lists it.
The client then has an [old topology on new connections](keyless-commands-miss-slot-moves.md#what-remains), which the shards cannot detect.

**Possible fixes, none implemented.**

| Fix | Obstacle |
|---|---|
| Refuse topology commands while the node's map has a resharding that it cannot confirm | A paused node may not have heard of the resharding. |
| Refuse them unless the map is confirmed, and let a new shard wait until each node has listed it or its confirmation has expired | No client could connect while the system shard has no quorum, although the data shards work. It also needs a new message. |

**Test.** `topology/cut_off_node_omits_new_shard` is an expected failure.
