# A refused IDEMPOTENT showed a password

**Found by** an independent model tester of clients.

**Symptom.** `IDEMPOTENT token AUTH password` was refused, but `MONITOR` and `SLOWLOG` showed the password.

**Cause.** Arguments are hidden by the flags of the outer command.

**Fix.** They are also hidden if `IDEMPOTENT` wraps anything but a data command.

**Test.** `test_slow_log_hides_a_password_behind_a_token`.

**Cost.** None.
