# A script that caught OOM let the other writes of its request commit (open)

**Found by** an independent model tester of clients, and before that by reading the fix in [partial-transaction-at-limit.md](partial-transaction-at-limit.md).

**Symptom.** At `max_memory`, a block of `LREM` and a script that used `pcall` returned `[1, 1]`, and only the removal committed. Valkey does the same, but the manual promises `EXECABORT`.
A single script that caught the error, deleted a key and returned the error gave `OOM` for a write that was applied.

**Cause.** The executor looked for the error's text in the replies, and only in those of a block.

**Possible fix.** Let the refusal mark the transaction. Undo a marked block, and a single script whose reply is `OOM`.

**Test.** `store/caught_oom_commits_other_writes` is an expected failure.
