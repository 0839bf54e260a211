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

## A replaced restore still changed users

**Found by** an independent model tester. The slots fence only `MIGRATION` requests. A stalled run resumed after a second one had finished, and created 40 deleted users with their old passwords.

**Fix.** Every run makes its changes as a temporary user with its run number, and a takeover deletes those of lower numbers. The run checks its ownership after it has created the user, so either that check fails or the takeover finds the user.
A check before each change was rejected, because one change could still follow the takeover. A single name for all runs was rejected, because a late run would reset its successor's password.

**Test.** `backup/earlier_restore_overwrites_users`. **Cost.** Two more changes of users in each restore. A takeover by a user without `ACL LIST` and `ACL DELUSER` cannot fence, and warns.

## A change after a suspension had an early time

A controller that was suspended with its clocks stamped `ACL DELUSER` 2 s early, and a restore to a time before the deletion lacked the user. The follower distrusted only marked entries, and dropped those without a change.

**Fix.** As [for a shard](timestamps-before-a-failover.md), a marked entry makes the preceding second uncertain, also if an earlier round has archived it. Each recent change keeps the end of its round's window as a bound;
without it, a failover would make every time since the last change uncertain, even after days. Entries that were trimmed unread count as marked.

**Tests.** `backup/suspended_controller_restores_later_user` and `SharedStateTest`. **Cost.** If a failover directly follows a change in the system log, the times up to the end of that change's round are refused.

## With a data node down, each user took 11 s

Each change of a user waits for the lease of the missing node, and the tool sent one at a time while the cluster was locked: 46 s for four users. It now sends them on up to 128 connections.
One edit for all users would wait only once, but needs a new command and a controller request of up to 16 MiB. **Test:** `backup/restore_waits_for_each_user`.
**Cost:** the temporary user and the tool's own user still take one wait each.
