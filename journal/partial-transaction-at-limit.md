# A transaction with a script applied in part at a limit

Found by an independent model tester of the core.

**Symptom.** At `max_memory` or on full log disks, a block of `LREM` and `FCALL` returned `[1, OOM]`, and the removal committed. Valkey refuses that block as a whole.

**Cause.** A block was admitted by the flags of its commands, which do not show what a script writes.

**Fix.** While a limit applies, a block that has written is undone if one of its scripts ends with that limit's error, and `EXEC` gets `EXECABORT`.

**Cost.** The reply of such a block is parsed once.

**Test.** `tests/regression/store/transaction_with_function_is_partial_at_limit.py`.
