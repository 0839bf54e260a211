# A data node of an earlier cluster stopped every log node

Found by a model reviewer of the fix in [disk-of-earlier-cluster.md](disk-of-earlier-cluster.md), which caused it.

## Symptom

A data node was paused while the cluster was created again. When it resumed, all three log nodes exited.

## Cause

It ignored the new log nodes, so it asked the other data nodes for the map's position. They knew none later than its own, and its map
counted as confirmed. It then sent the earlier cluster's ID.

## Fix

A data node sends its ID only while the system log has a live leader, and a member holds the node's own position. It checks that
again after any link has closed. The log node's message no longer
advises an empty directory.

## What remains

That data node keeps its earlier map until it is restarted, but [no longer serves its users](unconfirmed-node-accepts-revoked-password.md#nodes-of-an-earlier-cluster). It does not exit, because two old disks look the same to a node
whose replicas may be the last current state.

## Tests

The script `returning_data_node_stops_all_log_nodes`.

## Cost

While the system shard has no leader, a log node with another cluster's disk is ignored, but does not exit.
