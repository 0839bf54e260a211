# A failed cutover ended the pause of a successful one

**Found by** a model review of the cutover's lock.

**Symptom.** A failing cutover was suspended beyond its lock, or its `CLIENT UNPAUSE` was delayed. A second cutover succeeded. The first then resumed the source, which acknowledged writes if it had refused `CONFIG SET`.

**Cause.** The lock is in KeelKV, so the source did not check it.

**Fix.** A connection serves as the fencing token. A cutover opens and names its connections before it takes the lock. With the lock, it closes the named connections of all other cutovers, and only then pauses. A rollback that has to reconnect takes the lock again before it uses the new connection.

**Tests.** `migration/late_rollback_resumes_source`, `test_rollback_reconnects_to_the_source`, `test_cutover_warns_with_the_acl_rules_of_release_0_3`.

**Cost.** Two round trips before the pause. The source's user needs `+client|setname +client|list +client|kill`. The rules of release 0.3 still work, with a warning. They permit `min-replicas-to-write`, and after setting it the cutover checks that no write has passed. A cutover of release 0.3 does not name its connections, so it is not fenced.
