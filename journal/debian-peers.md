# Tests without conda-forge

Without micromamba, `make test` skipped every test that needs Valkey, a current redis-py or SeaweedFS, and with Node.js 18 also those of the Node.js clients.
On a bare Debian 12, that was all of the differential, migration and stock client tests.

| Way | Outcome |
|---|---|
| Download micromamba, or build Valkey | Not built. A test run should not fetch and execute a program from outside a package manager. |
| Record Valkey's replies | Not built. It serves only fixed seeds of the differential test, and no migration. |
| Debian's node-redis 4.5 | Not needed. The three pinned clients declare Node.js 20, but their tests pass on 18. |
| Debian's Redis 7.0 and redis-py 4.3, and the fake S3 server | Chosen. `redis-tools` already contains the server, and starts no service. |

The old versions showed these differences:

- Redis 7.0 sorts an empty string as 0. Valkey 9, Redis 8 and KeelKV refuse it, so such a `SORT ... STORE` stopped a migration from Redis 7.0. A replicated `SORT` now accepts any weight, because its source has.
- Redis 7.0 does not replicate a consumer group's `entries-read`, to its own replicas either.
- Redis has a replication backlog of 1 MB, and Valkey of 10 MB. A test that forbids a second snapshot needs the latter.
- redis-py 4.3 resends a command whatever its settings are, never updates the role of a node that it knows, and fails for good once it has to reconnect to a seed.
  The counter client works around the first and the last, so it is not quite a stock client on Debian.

## A whole run on two cores

`make`, `make run` and `make test` ran at commit 53f4fde in a new chroot of Debian 12's minimal base, to which only make, Git and CA
certificates had been added. The builds used more cores. The cluster and the tests had two, which other programs shared.
All 946 C++ tests passed in 201 s, and 767 of 768 Python tests in 69 minutes. None was skipped. The Python tests that were added
afterwards ran there twice, with executables that were built outside.

| Failure | Cause | Change |
|---|---|---|
| `test_disks_fill_and_a_snapshot_frees_them` waited in vain for a healthy cluster | The test was wrong. It turns automatic trims off, and its last write filled the disks without being refused. | It ends with a snapshot. |
| Four tests failed in `select()` | With one worker, all tests share a process, and an earlier test had not closed its 3,000 connections. | That test closes them, and the harness uses `poll()`. |
| `test_changes_pass_through_the_third_site_while_a_route_is_cut` got `UNCERTAIN` at 49b2f59 | The request's connection to the controller closed. | Commit 8491030 sends no request over a silent link. |
| `test_replica_that_misses_a_reservation_stays_within_its_limit[group]` reached 111.6% of `max_memory` at 276ccff | The cause is unknown. The test had passed at 49b2f59. | None |
