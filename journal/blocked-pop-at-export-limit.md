# Bug: a blocked pop across shards got a size error

| | |
|---|---|
| Symptom | A block pushed elements of 600 KB to two lists, and the blocked `BLPOP` got the error for 1 MiB of exports. |
| Found by | A model tester, before any release |
| Cause | The later key woke the call, and the earlier one was no longer empty when it was exported. |
| Fix | At the limit of exports, the call probes again, which makes the first ready key the home. It does so at most 64 times, because a large value of another type is never ready. |
| Test | `endpoint/blocked_pop_fails_at_export_limit` |
