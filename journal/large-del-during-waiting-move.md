# A DEL of thousands of keys can get OOM (open)

**Found by** repeated runs of `topology/move_of_large_slot_exceeds_max_memory` on a busy machine, where 5 of 84 failed.

**Symptom.** While a move waited for memory, one `DEL` of 12,000 keys got `OOM`, although the manual says that `DEL` needs no memory. Nothing was changed.

**Cause.** `RequestResources::check_work` reserves memory for a request whose arguments and undo records reach 256 KiB, and the budget refused that.
The script sends its `DEL` 10 s after the move was interrupted, so the move's next attempt probably held the memory. That has not been traced, and no fix has been tried.

**Tests.** `topology/large_del_gets_oom_during_waiting_move` keeps the original workload as an expected failure. The original script deletes 100 keys at a time, so that its other limits still fail CI.
