# A replaced password authorized a forced recovery

Found by an independent model tester of documented caveats.

**Symptom.** A site was down while the password of `default` changed, and returned after the system log had lost its quorum. Its data node
accepted the old password for `force-recover`, and the recovery then restored that password on all nodes.

**Cause.** The node checked only the users that it had read, although two reachable data nodes had newer ones. The recovery also
[left their map out](forced-recovery-skips-replica.md).

**Fix.** A node refreshes its view, and refuses to recover the system shard if a reachable data node has a later position in the system log.
`status` names that node, and the tool switches to it, where the password is checked against the newest users.

**Cost.** The tool must reach that node's client address.

**Tests.** `tests/regression/security/replaced_password_forces_recovery.py`, and `UnsavedReplica.IsNoCopyOfDiscardedBranch`.
