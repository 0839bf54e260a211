# A cutover's warning named neither the node nor the cause

**Found by** an independent model tester of the [fence against late rollbacks](cutover-late-rollback.md).

**Symptom.** With the ACL rules of release 0.3, the warning ended after "could end the pause of this node:".

**Cause.** `open_connections()` read an error whose message `send_in_order()` had moved.

**Fix.** The error is copied.

**Test.** `test_cutover_warns_with_the_acl_rules_of_release_0_3`.

**Cost.** None.
