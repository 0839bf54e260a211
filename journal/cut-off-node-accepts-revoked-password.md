# A cut-off node accepts a revoked password for diagnosis (open)

Found by an independent model tester of documented caveats.

**Symptom.** After `ACL DELUSER` was acknowledged, a node that is cut off accepts that user in `KEELKV AUTH`, and answers `status`, `INFO` and `CLUSTER`. It serves no data.

**Cause.** `KEELKV AUTH` exists for a node that cannot confirm its users. Such a node sees the same whether the other two sites are down, or run and have revoked the user.
In the first case the operator needs `status` from it, so no rule on passwords can accept one case and refuse the other.

**Options that were rejected.**

| Option | Problem |
|---|---|
| Refuse without a confirmation | No `status` and no `force-recover` in the outages that need them |
| Accept only `default` | Its password can be replaced too, and it may be switched off. |
| Require a secret from the node's machine | It works, but ends the documented remote use of these commands during an outage. |

The harmful case is closed: the node [refuses a forced recovery](replaced-password-forces-recovery.md) while it reaches newer users.

**Test.** `tests/regression/security/cut_off_node_accepts_revoked_password.py`, an expected failure.

**Review.** An independent model reviewer agrees that no rule on passwords separates the two cases, but finds a trade-off, and no proof that a fix is impossible: the third option works and was not tried.
It could apply only while the users are unconfirmed. The argument also justifies only `status` and `force-recover`, not all of `INFO` and `CLUSTER`.
The harmful case is closed only while a data node with newer users is reachable. Otherwise the revoked password still authorizes a forced recovery of the system shard,
which the known issue does not say. That follows from the documented rule, and was not reproduced.

**Decision.** The manual of 0.3.0 promises `status`, `INFO`, `CLUSTER` and the forced recovery with only a password on such a node, so the third option breaks procedures that follow it.
The only other remedy is to acknowledge no revocation while a data node is unreachable, which that manual also rules out, and which would not stop the node from accepting the password.

A second independent model reviewer agrees with the decision. No fix keeps all of three promises: an acknowledged revocation holds everywhere, it is acknowledged while a node is unreachable,
and a password suffices on that node. Withholding the acknowledgement would keep the first, but then no revocation could complete during a site's outage.
