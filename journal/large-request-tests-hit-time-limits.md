# Two tests of large requests hit unrelated time limits

**Found by** repeating the suites at a load of about 150 on 32 cores. Each failed in its first run there. Both replies are the documented ones, so the product is right.

| Test | Symptom | Cause | Fix |
|---|---|---|---|
| `test_reply_above_the_record_limit_is_refused_unexecuted` | "it ran longer than 1000 ms" in place of the refusal of the reply's size | The script pops 70 MB, which took longer than the default `script_timeout`. | The cluster has a `script_timeout` of 20 s. |
| `test_refusal_follows_the_replies_of_unanswered_requests[router]` | `UNCERTAIN` in place of the first reply | The endpoint was silent for 100 ms, so the router moved to another and back, and sent the request of 100 MiB again. The node, with 128 MiB, disconnected the session. | The file's routers have a silence timeout of an hour, like those of the other tests that inject no fault. |

The workloads and assertions are unchanged.
