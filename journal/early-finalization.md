# An early finalization made all log nodes refuse their own directories

[version-floor.md](version-floor.md) supersedes the parts about writing for, or running beside, release 0.3, and removed or replaced their tests.

Found by an independent model tester of the operator's tools. The [rule for directories without an ID](disk-without-cluster-id.md) caused it.

## Symptom

All nodes of a 0.3.0 cluster started with this release, and `finalize-upgrade` followed at once. The three log nodes exited at every start, and advised an empty directory.

## Cause

The rule assumes that each log node has its cluster's ID before any stores cluster version 3. Nothing enforced that: a data node sends the ID only while it follows the system log's leader.

## Fix

A log node reports its ID only once a checkpoint has it. Data nodes send the new version to log nodes only after all of them have reported an ID, or one has stored that version.
Refusing the command instead would have failed scripts that work with 0.3.0.

## Tests

`LogNodeVersionTest.TrailsRequirementUntilAllHaveClusterId` and the script `early_finalization_stops_log_nodes`.

## Cost

An early finalization waits for one more checkpoint and status of each log node.
