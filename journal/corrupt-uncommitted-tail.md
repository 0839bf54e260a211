# One corrupt uncommitted entry blocked every election

Found by an independent model tester of the log and forced recovery.

## Symptom

After a power loss, one corrupt byte in an entry that only one member had left the shard down for good.

## Cause

Each election adopted that member's end, and could not read it. No peer could repair the segment.

## Fix

If every member has answered that it cannot supply an entry above the commit LSN, the member marks its log as damaged and cuts it there. It does so only
after it has promised a new candidate, so that no leader counts its earlier acknowledgement.

## Tests

`LostCommit.MemberThatDiscardsUnreadableEntriesStopsVoting` and the script `corrupt_uncommitted_tail_blocks_election`.

## Cost

The election needs the other two members, as after any loss of a disk.
