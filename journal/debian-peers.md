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

- Redis 7.0 sorts an empty string as 0. Valkey 9, Redis 8 and KeelKV refuse it, so such a `SORT ... STORE` stops a migration from Redis 7.0 with an error.
- Redis 7.0 does not replicate a consumer group's `entries-read`, to its own replicas either.
- Redis has a replication backlog of 1 MB, and Valkey of 10 MB. A test that forbids a second snapshot needs the latter.
- redis-py 4.3 resends a command whatever its settings are, never updates the role of a node that it knows, and fails for good once it has to reconnect to a seed.
  The counter client works around the first and the last, so it is not quite a stock client on Debian.
