# Bug: a password change made scans skip keys

[version-floor.md](version-floor.md) supersedes the parts about writing for, or running beside, release 0.3, and removed or replaced their tests.

**Found by** an independent model tester of the documented limits.

**Symptom.** During the rolling restart after a change of `password_file`, a `SCAN` or `HSCAN` that continued on another copy missed a quarter of the names, without an error.

**Cause.** Each node derived the seed of its hash tables from its own file, and a cursor is a position in hash order.

**Fix.** The controller records its seed in the cluster map's settings once it has a password and the cluster has version 3, and a node adopts that seed before it starts its first copy. The first fix did not wait for that version, and a second tester showed that a node then had another seed after a password change and a rollback to release 0.3.

A seed without a password is public, and recording it would let clients choose colliding keys for good. So the restart that gives a cluster its first password still changes the seed, and a scan across it missed 997 of 4,000 names.
A cursor has no room for a fingerprint of the seed, but this change happens once, so one bit suffices. A controller without a password now records that in the map. A node that finds the entry and has a secret seed
marks its cursors, and each side refuses the other's. Marking the cursors of the public seed would need no entry, but would change those of running clusters during an upgrade.

**Tests.** `tests/regression/clients/password_change_makes_scan_skip_keys.py` and `first_password_makes_scan_skip_keys.py`.

**Cost.** Two entries in the map. A later password no longer changes the seed.

**Before finalization,** each node must keep the seed of its own file, so a password change still made a scan miss keys. The mark therefore alternates now, and replaces the entry for the public seed. The controller records its seed
with its mark, and a node with another seed takes the opposite mark. Such a scan gets an error (`clients/unfinalized_password_change_makes_scan_skip_keys`). So does a `SCAN` that continues on a node that was rolled back after the change, although its seed is equal.

A node of release 0.3 marks no cursor, and reports no seed to its peers. If it gets the new file first, nothing tells its cursors from the old ones (`clients/previous_release_password_change_makes_scan_skip_keys`).
