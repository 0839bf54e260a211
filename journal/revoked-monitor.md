# Bug: MONITOR outlasted its permission

**Found by** reading the code for a sibling that a model tester of permissions had suspected.

**Symptom.** After `ACL SETUSER user -monitor`, that user's connection kept receiving every command.

**Cause.** A change of the users was checked only against a connection's user and subscriptions.

**Fix.** A monitor is closed when its user may no longer run `MONITOR`, and like a subscriber when its node's lease on the users ends.

**Tests.** `test_monitor_is_closed_when_its_permission_is_revoked`.

**Cost.** None.
