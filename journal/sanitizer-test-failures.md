# Two tests failed by chance under ThreadSanitizer

Found by repeating `make sanitize-threads` at a load average of about 100 on 32 cores. Both causes are in the tests.

| Test | Symptom | Cause | Fix |
|---|---|---|---|
| `test_node_crashes_during_a_move[controller_before_planned_change]` | `cluster reshard` exited with `connection closed by the peer`. | The controller plans its first change, and so crashes, 2 ms after it has committed the request. The reply first waits for the node's workers to get the new map. | For this crash point only, the test accepts a lost reply. The cluster must then finish the resharding by itself, and every later check remains. |
| `test_every_type_is_loaded_and_followed` | The import did not finish its load within the harness's default of 60 s. | A load commits four records for each of the 16,384 slots. The sanitized primary used over 40 s of CPU time, without a hot spot in its profile. The load took about 85 s. | That wait lasts up to 300 s under a sanitizer. It stays at 60 s in the release build. |

**Rejected.** The command could resend `RESHARD`, but would then undo another operator's later request.

**Not reproduced.** 32 further runs on two or four cores lost no reply. The new branch passed 12 runs with a command that was made to fail.
