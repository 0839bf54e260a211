# An archive has the users and settings

**Found by** an independent model tester. A restored cluster had no ACL users, so no application could log in, and its `default` user had all rights although it had been restricted.

**Cause.** Users and `CONFIG SET` values are in the system log, which the backup followed only to list the shards.

**Fix.** The catalog records each change with the range of times in which it took effect. A whole restore applies the state of its time while clients are still locked out.

| Option | Result |
|---|---|
| Archive the system log like a shard's | Rejected. It is mostly placement records, and needs its own snapshots, trim hold and retention. |
| One object for each state | Rejected. Verification and retention would need a third kind of object. |
| Changes in the catalog | Chosen. A change costs about the size of the user's rules in each write of the catalog, until retention merges it. |

**The tool's own user.** Changing it before the unlock would lock the tool out. Changing it afterwards would leave an unrestricted `default` on an
open cluster if the tool were killed. So the tool finishes as a temporary user, and a kill leaves the cluster locked.

**Access that grows.** The state of an earlier time can have a user or password that was revoked since. The tool prints every change, and has
`--keep-users`. It refuses to remove the need for a password from an existing user.

**Settings.** The tool cannot know the defaults that come from the target's configuration file, so `CONFIG SET` gained the value `DEFAULT`.

**Tests.** `test_new_cluster_gets_the_users_and_settings_of_the_time`, `test_user_of_the_tool_stays_and_no_user_loses_its_password` and `SharedStateTest`.

**Limits.** A `default` user that only `password_file` defines is not in the system log. If the system log was trimmed before the first
round, earlier times have no users, and the tool warns as for an archive of release 0.4. A backup of release 0.4 drops the history from a catalog that it rewrites.
