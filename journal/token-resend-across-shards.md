# Bug: the resend of a token across shards was refused, although its request had executed

| | |
|---|---|
| Symptom | `IDEMPOTENT token LPOP queue 1000` with a reply above 1 MiB and a token of another shard: the resend retried for 30 s and answered "nothing was executed", so the elements were lost. A resend also got the error of the export limit if the first execution had made its values large, and `OOM` on a full node. |
| Found by | Two model testers, before any release |
| Cause | Only the home looks at the token, and the front gave up before it sent `EXECUTE`. The planner could not make a large token the home. |
| Fix | Before the front refuses a request with a token, it makes one more attempt whose home is the token's slot. That attempt prepares no part, and passes the refusal as the error of each. The home answers with the stored reply, or with that error. |
| Failed attempt | With only that change, two of the three scripts looped until their deadline. The home took each key without an export for its own, and refused the attempt for stale slots. A part that was refused with `OOM` had the same loop. The home now checks only the token's slot if a part has an error. |
| Not changed | `UNAVAILABLE` skips the lookup, which would double the time to the reply. Clients resend after it. So does the `OOM` for the arguments of a very large request, which precedes the call. |
| Tests | `store/resend_with_large_reply_is_refused`, `store/token_resend_fails_at_export_limit`, `store/token_resend_gets_oom` |
| Cost | One more round trip for a refused request with a token |
