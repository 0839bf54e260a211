# A script that caught OOM let the other writes of its request commit

**Found by** an independent model tester of clients, and before that by reading the fix in [partial-transaction-at-limit.md](partial-transaction-at-limit.md).

**Symptom.** At `max_memory`, a block of `LREM` and a script that used `pcall` returned `[1, 1]`, and only the removal committed. Valkey does the same, but the manual promises `EXECABORT`.
A single script that caught the error, deleted a key and returned the error gave `OOM` for a write that was applied.

**Cause.** The executor looked for the error's text in the replies, and only in those of a block.

**Fix.** The refusal marks the transaction. A marked block that has written is undone, and so is a single script whose reply is `OOM`.

**Cost.** At a limit, a script can catch `OOM` and delete data instead only outside `MULTI`.

**Test.** `store/caught_oom_commits_other_writes`.
