# An archive mixed the data of two clusters

[version-floor.md](version-floor.md) supersedes the parts about writing for, or running beside, release 0.3, and removed or replaced their tests.

Found by an independent model tester of backup and restore.

## Symptom

A restore gave keys of two clusters, with exit status 0. It took a backup that kept running while the cluster was
created again, or a new archive in a location that had lost only its catalog.

## Cause

The archiver compared the cluster ID of its cached map, which a shorter system log never replaced. Objects name no
cluster, and a restore uses whatever the listing has.

## Fix

Each round compares the cluster ID that the log nodes report. A node of another cluster is ignored, and two such sites
end the process. If the system log lacks the cached position, the map is read again, which also covers nodes that report
no ID. The first catalog is written before any other object, and a location with objects but no catalog is refused.

The script then failed once on a busy machine, with 26 keys of the new cluster. Its log nodes reported their ID 0.6 s after the shard's log
had appeared, and its system log had already reached the cached position, in the same epoch. While any member reports no ID, each round
now reads the ID from the system log itself.

## Tests

The regression tests `running_backup_mixes_two_clusters`, `backup_mixes_clusters_without_ids` and `new_archive_replays_leftover_objects`.

## Cost

One more catalog write for a new archive, and one more read in each round while a log node runs release 0.3. The objects of a first backup that release 0.3 left without a catalog must be
removed by hand.
