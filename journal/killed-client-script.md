# `CLIENT KILL` did not stop the script of an endpoint's client

**Found by** a model tester. The script kept its shard to the end, and its writes committed. On a site or direct address they are undone.

**Cause.** The close only marked the client's session on the primary, which stays while another thread has its request.

**Fix.** The close cancels that request, which is then undone and dropped. It costs nothing otherwise.
The first version cancelled every slow request. A model tester found that this undid `SORT ... BY ... STORE` of a client that had reset its connection, against the promise that a large write completes. So only scripts and blocks are cancelled.

**Tests.** `CloseUndoesTheSlowRequestOfItsClient`, `CloseLetsALargeWriteComplete` and `endpoint/killed_client_script_commits`.
