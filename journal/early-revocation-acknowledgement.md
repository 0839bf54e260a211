# A clock jump acknowledged a revocation early

Found by a [model review of the tests](test-review.md), and then reproduced on real processes.

**Symptom.** While `ACL DELUSER` waited for the lease of an isolated data node, the elapsed-time clock of the node that had the request jumped ahead. It replied at once, and the isolated node went on serving the user.

**Cause.** Only the local clock measured the 11 s.

**Fix.** The clock of a log node in another site must show them too (`SystemShard::wait_for_lease_end`). The confirmation rounds already carry its readings.

**Cost.** The change gets `UNCERTAIN` if no such node answers at both ends of that time. It can take twice as long if one fails meanwhile.

**Test.** `tests/regression/security/clock_jump_acknowledges_revocation_early.py`.
