# Bug: transactions with a busy home kept a slot move from freezing

| | |
|---|---|
| Symptom | Beside 16 clients with scripts of 60 ms, `move-slots` never ended. `status` could blame a `FLUSHALL` that nobody had sent. |
| Found by | A model tester, before any release |
| Cause | The source refused new locks for 250 ms of each second, and longer locks always overlapped. Each lock also causes a chunk with the code, whose reply grants no freeze and was read as a pending flush. |
| Fix | The drain doubles, up to 8 s, whenever the locks that outlasted the previous one have ended. A lock whose home is unavailable does not end, so it still causes only short drains. While there are locks, they are the reported reason. |
| Tests | `topology/slow_transactions_starve_slot_move`, and `DrainOutlastsSlowHomes` with `bug_keep_drain_duration` |
| Cost | Transactions in the moving slots wait up to as long as the slowest lock lasts |
