# Users with many key patterns made ACL changes time out

**Found by** an independent model tester of limits and bad input.

**Symptom.** With 10,000 key patterns for each user, the fifth `ACL SETUSER` got `UNCERTAIN`.

**Cause.** Each rule searched all earlier patterns, and every node parsed all users again after each change.

**Fix.** A key rule takes constant time, and duplicates are dropped when the rules are described. A node parses only the users that have changed.

**Tests.** `security/users_with_many_patterns_time_out_acl_changes`.

**Cost.** None.
