# A version floor for rolling upgrades

## The problem

Release 0.4 could run beside 0.2 and 0.3, and wrote their formats until finalization. That took 63 version checks in 41 files, and three open bugs existed only
on those branches: digests without the order of lists, a replica's unchecked snapshot, and scans that skipped keys across a password change. Each further fix had to be right for three cluster versions.

## The decision

This release runs only at cluster version 3 or later. It keeps every reader, and has none of the writers of versions 1 and 2.

| Question | Options | Choice |
|---|---|---|
| To which version does old data rise? | 3, or the newest at once, which would need no `finalize-upgrade` | 3. A restart must not take away the way back to 0.4.0. |
| Which log nodes must run for that? | All, or a quorum | All. Version 3 refuses a directory without a cluster ID, so with a quorum, a log node that starts a few seconds late would have to be wiped. |
| What does a refused node do? | Wait, or exit | Exit. A script that restarts nodes in turn then stops at the first. |
| At which version does an empty directory start? | 3, or none | None, as before. A controller of 0.4.0 adopts the highest version that a log node has stored, so one new node would finalize its cluster. |

The rise uses the two steps of [an ordinary finalization](rolling-upgrades.md). Until it ends, data nodes publish no shard and the controller changes nothing else.

## Recognizing an old cluster

An unfinalized 0.4.0 speaks the same protocol as a finalized one, so the handshake cannot refuse it. A log node learns the version from the first status request of a data node
with a confirmed map, and a data node from that map. Both exit if the version is below 3 and a peer runs an earlier release.

Releases 0.2 and 0.3 fail the handshake, so the new node never sees their map. Exiting on the first refused handshake would let one forgotten old process stop every starting node of a
finalized cluster. A node therefore exits only if such handshakes have continued for 2 s, and it has neither stored version 3 nor, as a data node, reached any log node. An old backup process never counts.

## Tests

`test_released_formats.py` opens the directories and archives of every release. It runs the directories of 0.3.0 with 0.4.0 to get an unfinalized cluster, in which a log node and a data node of this release
exit, and then rejoin with 0.4.0. The refusal beside running nodes of 0.2.0 and 0.3.0 has a unit test, and was tried once with those executables, which the tests no longer build.

## Cost

An upgrade from before a finalized 0.4.0 takes either two rolling upgrades or a full stop. The full stop needs every log node's address, with an empty directory if its disk is lost.
