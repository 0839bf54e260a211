# A rule for TOKENSET disabled its user on release 0.3

[version-floor.md](version-floor.md) supersedes the parts about writing for, or running beside, release 0.3, and removed or replaced their tests.

Found by an independent model tester of upgrades.

**Symptom.** Before finalization, `ACL SETUSER operator +tokenset` succeeded, and the user then got `WRONGPASS` on every node of release 0.3.

**Cause.** A node disables a user whose rules name an unknown command. The check for such rules listed `TOKENSET` under cluster version 2, but release 0.3 lacks it.

**Fix.** It needs cluster version 3.

**Cost.** The rule can be given only after `finalize-upgrade`.

**Test.** `tests/regression/topology/upgrade_acl_rule_disables_user.py`.
