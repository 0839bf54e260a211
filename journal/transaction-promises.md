# Promises and limits that came with transactions across shards

A model reviewer who did not write commit d5dd9fa5 compared its manual with that of 0f918434 (release 0.5.0), sentence by sentence.
It read the README, the top section of the changelog, `docs/developers`, `docs/operators` (except the alerts' runbooks) and the known issues. It did not compare the contributors' pages or the measurements.
The tests are those that the pages name, or whose names match. The reviewer did not run them. Pages are under `docs/`, and tests under `tests/`.

## New promises

| Promise | Page | Test |
|---|---|---|
| On an endpoint or router, a command, block, script or token request with keys of any slots is atomic and strictly serializable. One that gets `OOM`, a denial or an error for a limit changes no shard. | `developers/guarantees.md`, `developers/transactions.md` | `fault/test_strict_serializability.py`, `fault/test_transaction_mistakes.py`, `integration/server/test_cross_shard_requests.py` |
| Contention is a delay, never an error. Only a change of a watched key, a failover or a slot move aborts an `EXEC`. | `developers/transactions.md` | `integration/server/test_cross_shard_locks.py` |
| A read across shards takes at most 2 round trips without a conflict, and a write 2. Requests for one shard never wait for each other's locks, and the home's keys are not locked. | The same | None found for the counts |
| A request across shards keeps its order with the connection's other requests in its slots, and with all of them on a standalone endpoint. | The same | `fault/test_endpoints.py` |
| A script may use undeclared keys of any shard, and takes effect once. | The same, `developers/scripting.md` | `integration/server/test_cross_shard_equivalence.py` |
| Pops, moves and stream reads take keys of any shards and of any size. A pop takes from the first key that is not empty. A blocked client that disconnects takes nothing, and a failover is only a delay. | `developers/transactions.md`, `developers/blocking-commands.md` | `integration/server/test_cross_shard_queues.py`, `fault/test_cross_shard_queue_faults.py` |
| A request that waits for a failover frees its other keys after 40 ms. | `developers/transactions.md` | `fault/test_transaction_outages.py` |
| Up to 1,024 consecutive reads on a standalone endpoint take two round trips together. | `developers/clients.md` | None found for the count |
| One change of primary within `write_timeout` loses no popped element, also on a site address. A pop, script or transaction that writes executes only if its reply is stored. | `developers/guarantees.md` | `fault/test_removed_replies.py` |
| A restore and `export --archive` have each transaction wholly or not at all. A repair lists the later transactions that it splits. | `operators/restore.md`, `operators/import-export.md`, `operators/key-repair.md` | `integration/test_transaction_restore.py` |
| After a forced recovery no key stays locked, and the command names the shards that may have the other parts of a transaction. | `operators/forced-recovery.md` | Not looked up |
| With `log.local_reads`, the client's own site answers unpipelined reads, which stay linearizable, also while nodes differ in that setting. | `developers/reads.md`, `operators/configuration.md` | `fault/test_local_reads.py` |
| A busy worker passes connections of an endpoint to another. The client notices nothing. | `operators/configuration.md`, [the journal](connection-moves.md) | `integration/test_connection_moves.py` |
| Each administrative command has one audit line, without passwords, code or payloads. | `operators/security.md` | `integration/test_audit_log.py` |
| Each site exports the cluster's state and its request latency as metrics. `status` reports a lock or decision that is 5 s old. | `operators/monitoring.md`, `operators/status-json.md` | Not looked up |
| `init` refuses, and changes nothing, while a reachable data node has an earlier cluster's map. | `operators/restore.md` | Not looked up |

Six rows left the known issues, and so became promises: a migrated hash keeps its deadline; a restore includes no later write after a suspended primary of 0.4; a routed `REDIRECT` receiver learns of an outage;
and memory stays within 110% with unread write replies, with concurrent requests of 70 MB, and with field deadlines on compressed hashes.

## New limits

| Limit | Page |
|---|---|
| A script, or a command that combines keys, uses at most 1 MiB of values outside its home. Each other shard takes at most 8 MiB of changes. | `developers/transactions.md` |
| A request across shards has at most 2,097,152 arguments, needs two to four times its reply in free memory, and gets `UNAVAILABLE` after 30 s of waiting for locks. | The same |
| Undeclared keys cause at most 8 repetitions, and keep no order in a pipeline on a cluster endpoint. | The same |
| `AUTH` and `HELLO` in the block, `IFWATCHED`, and a `SORT` pattern outside its key's slot are refused. | The same |
| A second hot key, the destination of a move, and a stream outside the home take about 200 requests per second. | The same |
| Clients that block on several shards are served in no order, and time out up to 20 ms late. | The same |
| Shards judge one deadline by different clocks. Commands without keys, replica reads and a live export can show one part of a transaction. A forced recovery can lose one part, and a repair splits later transactions. | The same, `operators/forced-recovery.md`, `operators/key-repair.md` |
| A write's stored reply has at most 65 MiB. Above 1 MiB it needs a quarter of the free memory, and on full disks it has at most 2 MiB or 1/64 of the node's data. A shard holds about 52 MiB of unacknowledged replies of each class. | `developers/limits.md` |
| Local reads need `read_mode = "confirmed"` and `machine`. They raise write p99 by up to 0.4 ms, and a failover's pause by up to 10 ms. | `operators/configuration.md` |
| The audit log limits three classes of lines to a burst of 200 and then one per second. It has no line for a node that crashes first, and names a router's client by its loopback address. | `operators/security.md`, `known-issues.md` |
| One `ACL SETUSER` or `ACL DELUSER` has at most 128 KiB of arguments, and a user 64 KiB of rules. | `operators/security.md` |
| Requests across shards can stall their worker for 0.4 s, get `OOM` sooner than others, and loop on an undeclared key until the time limit. | `known-issues.md`; `store/request_with_many_keys_stalls_endpoint`, `memory/rename_onto_full_shard_gets_oom` and `store/script_loops_on_undeclared_key_of_other_shard` in `regression/` |

## Weakened promises

*Disclosed* means that the commit first documents an exception that is probably older.

| Promise of 0f918434 | Now | Page | Test |
|---|---|---|---|
| An endpoint replies within 1.8 s, except to blocking and slow commands. | Nor to any request that waits for a transaction across shards, also one with a single key. The wait can last 30 s. | `developers/clients.md` | None found |
| The failure of a shard affects only its own keys. | Locked keys of other shards are unavailable while the home of their transaction is. | `developers/transactions.md` | `fault/test_transaction_outages.py` |
| On full disks and at the memory limit, deletions continue. | Pops through an endpoint, a router or a site address can keep getting `OOM`, because each logs its element. | `known-issues.md` | `regression/disk_space/pops_cannot_drain_full_disks` |
| A reply has up to 1 GiB. | A pop, script or transaction that writes is refused above 65 MiB, and sooner with little memory, except on a direct address. | `developers/limits.md` | `fault/test_removed_replies.py` |
| Only a change, a failover, a slot move or a failed copy aborts a watched `EXEC`. | So can the first script that needs another shard. | `developers/transactions.md` | None found |
| A connection's own write invalidates its cache before the reply, except with `BCAST`. | "Keyspace events and invalidations of a locked key follow the reply by about one round trip." The page on caching does not mention this. | `developers/transactions.md` | None found |
| `NOLOOP` reports a connection's own write only if it is large. | Also if it spans shards. | `developers/caching.md` | None found |
| A pop loses its element only with a large reply in a failover, or if its client discards the reply. | Disclosed: also if its client is disconnected for lack of memory, or if it gets `UNCERTAIN`. | `known-issues.md` | `regression/memory/full_endpoint_node_loses_popped_element`, `regression/clients/uncertain_pop_loses_element` |
| Nodes of an earlier cluster confirm each other's users only after a suspension with their clocks. | Disclosed: also without one, while the new log nodes are silent for 3 s. | `known-issues.md` | `regression/security/earlier_cluster_accepts_user_while_log_is_silent` |
| `CLIENT KILL` covers all nodes. | Disclosed: it misses a node that is cut off, and a router that was cut off resumes its clients. | `operators/credentials.md` | None found |
| An `XREAD BLOCK $` is refused only when a node fails. | Disclosed in the known issues: also when its slot moves. | `known-issues.md` | `regression/clients/unreported_xread_is_refused` |
| Data commands reply as in Valkey. | Disclosed: a blocked `XREAD` with `+` returns several entries, and ignores a changed type. | `known-issues.md` | `regression/clients/blocked_xread_of_last_entry_returns_several` |
| Overload is refused, and delays only a few requests by over 2 s. | Disclosed: endpoints resend an overloaded shard's backlog, which delays all its clients by seconds. A starved replica fills the log disks for minutes. | `known-issues.md` | None |
| A shard recovers from `force-recover`. | Disclosed: a returning data node can stop it again. | `known-issues.md` | None |
| 2 TB on separate machines carry the peak. | Disclosed: with keys of all slots on cluster endpoints, they carried a third of it. | `operators/sizing.md` | None |
