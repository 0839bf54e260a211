# A DEL of thousands of keys got OOM during a slot move or a snapshot (open)

**Found by** repeated runs of `topology/move_of_large_slot_exceeds_max_memory` on a busy machine, where 5 of 84 failed.

**Symptom.** While a move waited for memory, one `DEL` of 12,000 keys got `OOM`, although the manual says that `DEL` needs no memory. Nothing was changed.

**Cause.** A `SnapshotWriter`, which each attempt of a move has too, copies a value of up to 64 KiB before it changes, unless its scan has passed that key.
So the `DEL` copied what it deleted, and its thread was charged for the copies. A snapshot compared them with the free memory only between requests, and a move never.
The first guess, that the move's import held the memory, was wrong.

**Possible fix.** Abort the writer once those copies exceed half of the available memory, and let a move pause its slots' writes before that.
With that change the single `DEL` passed 20 of 20 runs, but its other checks were not completed.

**Tests.** `memory/large_del_gets_oom_during_snapshot` and `topology/large_del_gets_oom_during_waiting_move`, which keeps the original workload, are expected failures.
The original script deletes 100 keys at a time, so that its other limits still fail CI.

That change was left out: a client that repeats large deletions on a full node could abort every snapshot, and nothing has tested that.
