# A disk of an earlier 0.3.0 cluster joined the current one

It was the documented rest of [disk-of-earlier-cluster.md](disk-of-earlier-cluster.md), which a model developer then reproduced.

## Symptom

Log-a1 started on a disk that only a cluster of 0.3.0 had used. The shard had no primary afterwards, even once that disk was wiped.

## Cause

A directory without an ID took any ID, as it must during an upgrade.

## Fix

The finalization needs every log node, so each has its cluster's ID before any stores cluster version 3. A directory whose logs come from an earlier release
and have no ID is therefore wrong in such a cluster: it belongs to another one, or is a copy from before the upgrade. Its node serves nothing until another log node or a data node has
named the version, and exits if that is 3. It deletes nothing. The manifest remembers that the logs predate IDs, so a second start changes nothing.

Exiting only at a data node's request was rejected, because the data nodes could read their map from that disk first.

## What remains

Before the finalization, the node's own directory and the foreign one have the same names, no ID, and epochs and LSNs that both count from 1.
Their incarnations differ from those that the other members know, but so do those of an intact member that has taken part in elections which another has missed. Comparing
the checksums of entries would work only until a log is trimmed, and was not tried. Until the finalization, the cluster is as exposed as 0.3.0 was.

## Tests

The script `disk_of_previous_release_replaces_log`. `disk_of_previous_release_joins_unfinalized_cluster` is the expected failure for the rest.

## Cost

At its first start after the upgrade, a log node waits for one other node. After the finalization, a copy of its disk from before the upgrade, and the directory of a node
that was removed before it, have to be emptied.

## Review

An independent model reviewer **refutes** the argument for members of the system log, which includes the node of the expected failure. The manifest of 0.3.0 has no ID,
but its system log does, as `ClusterRecord::id` in the map's entries or snapshot. An upgraded node could read that before it serves, and the existing rules for different IDs would apply.
That has not been tried. For other log nodes, and for those that still run 0.3.0, the reviewer found no complete fix.

The finalization does not end the exposure for a foreign directory that has already joined: `bind_to_cluster` has given it the current ID by then. These findings come from reading the code.
