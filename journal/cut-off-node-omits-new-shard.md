**Options.**

| Option | Outcome |
|---|---|
| Refuse topology commands while the node's map has a resharding that it cannot confirm | Not enough alone: a paused node may not have heard of the resharding. |
| Refuse them without the lease on the users, and let each new shard wait until all nodes list it or 11 s have passed | First rejected, because no client could connect while the system log has no quorum. That was wrong: the lease survives on a majority of the data nodes, and a node without it serves no data anyway. But while one node is down, 60 new shards would wait 11 minutes. |
| Only publish the map that has the move | A node lists a new shard when its *view* shows the import, which a node with a current map may not see. |
| Both of the first two, with the listing in the map | Chosen. |

**Fix.** [The protocol](../docs/contributors/users.md#new-shards). The announcement is an entry of the settings table, and the hold a field of `StartSlotMove`. Release 0.4 ignores both, so the fix is complete once every data node is upgraded.

**Cost.** While a data node is unreachable, a resharding that adds shards starts 11 s later, once for each controller. While most are, new shards take no slots. `CLUSTER SLOTS`, `SHARDS` and `NODES` wait for a clock sample, and for a round trip between sites on a port without a copy or while a new shard is unlisted. A node that is cut off refuses them.

**Tests.** `topology/cut_off_node_omits_new_shard`, and `ShardAnnouncer` in `tests/unit/control`.
