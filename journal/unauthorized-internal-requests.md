# A deleted user's cluster command executed, or crashed the primaries

**Found by** a model tester, with random commands beside `ACL DELUSER`.

**Symptom.** A waiting `FLUSHALL` executed after the deletion of its user was acknowledged. In release 0.5.0, a slow `SCAN` of that user crashed up to all data nodes.

**Cause.** `KEELKV READ-SLOTS` and `WRITE-SLOTS` have the flag `kNoAuth`, so the primary admitted them with a null user, and never checked the command inside.
The messages of transactions across shards have the same flag. They checked their commands, but not the user of a part that only exports keys, nor the permission for `IDEMPOTENT`. On the offload thread they read an empty `optional` for a null user.

**Fix.** `Session::check_permissions()`, which every session calls before it executes a request, exempts only handshakes and `AWAIT`. That is a worker's own request without a user, and a first version that refused it failed every blocked pop across shards. An internal request needs a user, and a scoped one the permission for its inner command.
The endpoint's script copies for `EVALSHA` carry the scope value 1, and need only the user. Endpoints of release 0.5 set that value only for `SCRIPT LOAD`, so the reading subcommands of `SCRIPT` stay exempt until cluster version 5.

A flag in the request header was the other option. The scope's value already marked a copied script, and needs no change of the stream's protocol.

**Cost.** One more command lookup for a scoped request of a restricted user.

**Tests.** `InternalRequestOfADeletedUserIsRefused`, `ScopedCommandNeedsItsPermissionUnlessItCopiesAScript`, `security/flushall_of_deleted_user_executes` and `security/deleting_user_during_scan_crashes_data_nodes`.
