# A script stopped inside `acl_check_cmd` gave clients each other's replies

**Found by** a model tester, first under random faults: 11,881 wrong replies in 70 s.

**Symptom.** After such a script, every later script of the shard failed, or ended without a reply. On an endpoint the shared session was then off by one request: clients got each other's replies, ran as each other's users, and an acknowledged `SET` did not exist.

**Cause.** There were two. `acl_check_cmd` let a `RequestInterruption` pass through Lua frames, and `Sandbox::run_operation()` caught it and returned, which left Lua's call stack inside the script.
And `EndpointSession` took an empty reply for a blocked command, so it did not advance to the next request's tag and user.

**Fix.**

- Library functions use the environment only through `Sandbox::call_environment()`, which turns an interruption into a Lua error that `pcall` cannot catch.
- Any other exception that reaches `run_operation()` from below a Lua frame aborts the script, undoes its writes and replaces the interpreter.
- The check of a function's captured state also replaces an aborted interpreter. By reading, the next script would have failed an assertion.
- A request of an endpoint that ends without a reply, and is neither blocked nor delegated, gets an error.

| Option for the last | Result |
|---|---|
| Close the stream | Not built. The endpoints would resend the request, and fail the other clients until its timeout. |
| The error in every session of a primary | Built and removed. A `ForwardedClient` finishes the commands of a block without replies, and serves only one client. |

**Cost.** None on the request path: the test for an empty reply existed.

**Tests.** `InterruptedPermissionCheckLeavesNoInterpreterState`, `ExceptionOfALibraryFunctionStopsOnlyItsScript`, `RequestWithoutAReplyShiftsNoOtherReply`, and `security/stopped_acl_check_swaps_replies_of_clients`.
