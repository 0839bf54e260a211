# Bug: exported values counted toward `server.max_output_size`

| | |
|---|---|
| Symptom | With a limit of 256 KiB, a script that returned the length of another shard's value of 300 KB got "the reply exceeds the limit". |
| Found by | A model tester, before any release |
| Cause | The internal replies of `PREPARE` and `READ` had the limit of a client's reply. |
| Fix | Their limit grows by the size of the exports, and the home's refusals have none. |
| Test | `endpoint/export_counts_as_reply` |
