# One slow log disk paced every snapshot

Found by an independent model tester of the log and forced recovery.

## Symptom

With one disk at 6 MB/s and 18 MB/s of writes, the two healthy disks filled, and writes got `OOM` after 26 s.

## Cause

The upload waited up to 3 s for the slowest member after every section.

## Fix

The last member may lag by 16 MiB. The upload then waits until it has drained, and leaves it out once these waits exceed the rest of
the upload's time by 3 s. A fixed budget would also drop the slowest of three equal members, which is always the one that the upload waits for.

That alone still failed on a busy machine. The member that was the last to connect was left out at the first section, so the slow one was
one of the two that remained. It may now lag like any other.

That still failed in one of six runs at a load of 80. The debug log showed that the member in the uploader's own site was left out
at the start: the relay had taken 16 MiB for the other two before its handshake ended, and the upload did not wait for an unconnected member.
It now waits 1 s for one whose queue is full.

## Tests

The script `slow_log_disk_stalls_snapshots_until_oom`, and `SnapshotUpload.KeepsTheMemberThatConnectsLast`.

## Cost

While a site is silent, a snapshot that is larger than the queue takes 1 s longer.
Up to 16 MiB of queue for each upload, and at most 1/256 of `max_memory`. With a fixed 16 MiB, a snapshot took a full node of 128 MiB to 180 MiB,
which `tests/regression/memory/writes_without_growth_flag_exceed_memory_limit.py` showed. On a node below about 1 GiB, a slow member can therefore still pace the upload.
