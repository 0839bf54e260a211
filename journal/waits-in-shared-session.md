# One client's `WAIT` stalled the other clients of its shard

**Found by** a model tester. With one slow replica, about half of 16 unrelated writes ended as `UNCERTAIN`.

**Cause.** A list of flags chose the commands that leave the primary's shared session, and `WAIT` was not on it. It suspended that session. A block with `AUTH` held it while the node confirmed its users.

**Fix.** The places that start a wait refuse to do so in a shared session: `Session::delegate_request()`, `ClientEnvironment::request_blocking()` and `Session::confirm_users()`.
The attempt is undone, and the request moves to its client's own session, like one that is too slow for the worker. The list only saves that attempt, and covers the commands that leave state.

**Cost.** `WAIT` is attempted twice.

**Tests.** `endpoint/wait_command_fails_writes_of_other_endpoint_clients`, and `test_no_command_delays_another_client_of_its_endpoint`, which runs every command beside a second client.
