# A disk of an earlier 0.3.0 cluster joined the current one

[version-floor.md](version-floor.md) supersedes the parts about writing for, or running beside, release 0.3, and removed or replaced their tests.

It was the documented rest of [disk-of-earlier-cluster.md](disk-of-earlier-cluster.md), which a model developer then reproduced.

## Symptom

Log-a1 started on a disk that only a cluster of 0.3.0 had used. The shard had no primary afterwards, even once that disk was wiped.

## Cause

A directory without an ID took any ID, as it must during an upgrade.

## Fix

A node whose logs come from an earlier release and have no ID serves nothing until it has passed an `IdentityCheck`. It asks the other log nodes for the status of its logs, which 0.3.0 answers too.
Incarnations are random, so two copies of a log whose memberships share one are *related*: they belong to one cluster. [log-node.md](../docs/contributors/log-node.md) has the rules. A refused node exits, and deletes nothing.

Each log node [has its cluster's ID](early-finalization.md) before any stores cluster version 3. From then on, a directory without an ID is refused even if it is related.

A directory whose logs were younger than its last checkpoint counted as empty, and skipped the check. Recovery now decides that after the journal's replay.

## Other options

| Option | Why it lost |
|---|---|
| Check only the cluster version, as the first fix did | It covers nothing before the finalization, and a directory that has joined by then stays |
| Exit only at a data node's request | The data nodes could read their map from that disk first |
| Read the ID from the directory's system log, as a model reviewer proposed | Not built. Only three log nodes have that log, and data nodes of 0.3.0 send no ID to compare it with. |
| Compare only the memberships | In random runs that removed the ID at every start, this refused intact directories. The node's own incarnation, and the one under which the peer last voted, now count too. Damaged and empty logs are no evidence against a directory, because they blocked forced recoveries. |
| Require equal incarnations | An intact member differs from another after any election that one of them has missed |

## What remains

A node that still runs 0.3.0 accepts any directory, and no later release can change that. If all three members restart, two foreign directories outvote the third, as two foreign IDs do.

In 600 runs of `CopiesConvergeAfterForcedRecovery` in which no node ever received an ID, five refused a directory of their own cluster, and one stayed unavailable. The traces that were read had several reboots of each member. A real node has its ID seconds after its first start.

## Tests

`DirectoryWithoutId.*` in the simulator, with five deliberate bugs, and the scripts `disk_of_previous_release_replaces_log`, `disk_of_previous_release_joins_unfinalized_cluster`
and `disk_of_previous_release_joins_rolling_upgrade`.

## Cost

At its first start after the upgrade, a log node waits for another member, and up to 1 s for the rest. It counts as unreachable meanwhile. A directory has to be emptied if all three members of each of its logs
have rebooted or moved since it was last used. After the finalization, so has any directory from before the upgrade. There are two new Protobuf fields, which 0.3 ignores.
