# A disk from an earlier cluster joined the current one

Found by independent model testers of the log and of cluster operations.

## Symptom

A restore needs a new cluster, and operators keep their configuration file. A log node that then started on a disk of the
earlier cluster, or was added with one, counted as a member. With equal epochs, a primary served a mixture of both logs. With a
higher epoch, the two intact members quarantined the live log, and all 100 acknowledged keys were missing.

## Cause

A directory named only the cluster's and the node's name. Both clusters number their epochs and LSNs from 1.

## Fix

The manifest stores the map's cluster ID. A status request carries it, and only from a confirmed map. A log node whose logs have
another ID exits and deletes nothing.

The exit alone leaves a window, which is unbounded while the data nodes are down. So each status, watch and log extent names the ID too, and
`MemberTracker`, the log's administration, the query of the log's end and the snapshot synchronizer ignore another one. A data node
without a map takes the ID of most sites. If it had to trust one site and the other two contradict it, it exits.

Discarding the log with the minority's ID was rejected, because two old disks would outvote the live one.

## Tests

`ClusterIdentity.*` in the simulator, with `bug_ignore_cluster_id`; `StorageTest.ClusterIdIsFinalOnceTheDirectoryHasALog`; and the regression scripts
`disk_of_earlier_cluster_mixes_logs`, `disk_of_earlier_cluster_replaces_log` and `added_node_brings_earlier_clusters_data`.

## Cost

New Protobuf fields, which 0.3 ignores. A data node that reaches only one site starts 1 s later. A second `cluster init` needs
empty directories on all log nodes. A directory that 0.4 has never run on has no ID, and needs [another rule](disk-without-cluster-id.md).
