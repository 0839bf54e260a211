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

**Test.** `tests/regression/documented/cut_off_node_accepts_revoked_password.py`, an expected failure.
