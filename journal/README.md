# The design journal

Each entry records one decision: the problem, the options with their measurements, and the wrong guesses. An entry describes the
code of its time, and points to any entry that supersedes it. The [manual](../README.md#documentation) describes the present.

## The log protocol and failover

- [prior-art.md](prior-art.md): The primary orders its own records, and the published faults of similar systems became rules or tests.
- [log-protocol.md](log-protocol.md): A lagging member catches up from another member, and incarnations and tombstones keep old disks and former members from voting.
- [member-moves.md](member-moves.md): A moved member's predecessor counts in elections until its successor votes, so a move survives the loss of any site.
- [member-exclusion.md](member-exclusion.md): The leader excludes an unreachable member, so that another log node can reboot while a site is down.
- [lagging-members.md](lagging-members.md): A member that stays behind is moved to another log node, and the primary is not throttled.
- [lost-commits.md](lost-commits.md): Evidence of a commit blocks an election that would lose it, and a returning member quarantines lost records.
- [forced-recovery-consent.md](forced-recovery-consent.md): A forced recovery waits for every member that the operator was shown as reachable.
- [read-modes.md](read-modes.md): By default, a second machine's clock in the primary's site confirms each read.
- [stopped-log-clock.md](stopped-log-clock.md): A lease also ends when two other machines have timed it, so a stopped clock cannot prevent a failover.
- [failover-time.md](failover-time.md): Leases adapt their duration, and a crashed node's sockets close before its memory is freed.
- [silent-catch-up-peer.md](silent-catch-up-peer.md): A short catch-up uses short timeouts, so that a failover does not wait for the silent site.
- [gray-failures.md](gray-failures.md): A primary is handed over when it reaches the log nodes much more slowly than its replicas do.
- [futile-handovers.md](futile-handovers.md): The controller remembers the delays for which a handover gained nothing, and those that an operator has accepted.
- [lsn-and-epoch-types.md](lsn-and-epoch-types.md): LSNs and epochs are distinct types that still convert to integers.
- [durable-witness.md](durable-witness.md): Data nodes keep their evidence about the logs across restarts, so two sites recover by themselves and a resumed member is recognized.

## Storage and snapshots

- [log-storage.md](log-storage.md): All logs of a node share one preallocated journal, and segments are written behind it.
- [journal-writes.md](journal-writes.md): The event loop writes the journal with Linux AIO, unless the core of the disk's interrupt is busy.
- [log-tail-latency.md](log-tail-latency.md): The slowest writes waited for aligned timers, wake-ups and deletions, so watches are spread and a mostly busy loop polls.
- [snapshots.md](snapshots.md): A snapshot scans the keys and writes each one before its first change, without `fork()`.
- [snapshot-load.md](snapshot-load.md): A large snapshot is read over up to 32 connections, and from both other sites if its own has none.
- [snapshot-storage.md](snapshot-storage.md): Log nodes pace snapshot I/O, and converge on the newest snapshot by comparing with each other.
- [one-record-decoder.md](one-record-decoder.md): Records have one decoder, and committed changes one reader below the server.

## Site addresses

- [replies-with-removed-data.md](replies-with-removed-data.md): A pop executes only if its receipt can have its reply. Otherwise it waits or is refused.
- [outcomes-without-a-copy.md](outcomes-without-a-copy.md): Each copy keeps the committed receipts and fences, which move with their slots, so a node without a copy can resend exactly once.
- [site-ports.md](site-ports.md): The port that a client connects to identifies its site, on every node that may serve it.
- [forwarding.md](forwarding.md): A gateway learns the outcome of its requests from receipts and fences in the log.
- [offers.md](offers.md): A gateway applies the commit rule itself, to the leader's offer and its own member's acknowledgement.
- [early-replies.md](early-replies.md): A reply travels with its offer, so a write from another site takes one round trip.
- [site-address-figures.md](site-address-figures.md): The benchmark places clients in all three sites, and compares direct and site addresses.
- [forwarding-speed.md](forwarding-speed.md): A trace shows where a forwarded write waits, and fewer sends shorten the workers' queues.
- [endpoint-ports.md](endpoint-ports.md): Existing configuration files get endpoints below `client_port`, and one listener balances the workers.
- [endpoint-streams.md](endpoint-streams.md): Each request is one item of a link, and all clients behind a gateway share a session on the primary.
- [endpoint-channel.md](endpoint-channel.md): A move drains the shards' streams, a new relay opens before the old one is left, and a standalone connection pipelines within a shard.
- [transaction-front.md](transaction-front.md): How an endpoint runs, orders and resends transactions across shards, and batches reads.
- [transaction-home.md](transaction-home.md): The home of a transaction runs unchanged handlers on imported keys, of which only the observable part travels.
- [pops-across-shards.md](pops-across-shards.md): A pop on several shards asks first and then runs one transaction, and an element wakes one worker.
- [connection-moves.md](connection-moves.md): A slow worker passes idle connections of an endpoint to the fastest; lending their sockets had only added handoffs.
- [peer-batches.md](peer-batches.md): A busy worker keeps its iterations short, and sends to its peers at an interval; deferring replay gained nothing.
- [parameters-at-the-peak.md](parameters-at-the-peak.md): Randomized series of fifteen parameters found one gain, of 3% at the median.
- [endpoint-speed.md](endpoint-speed.md): The slowest worker decides an endpoint's latency, so its workers lend sockets sooner; no other attempt gained anything.
- [cost-at-the-peak.md](cost-at-the-peak.md): Where a worker's time goes at the peak, why prefetching failed again, and what remains above the floor.
- [local-reads.md](local-reads.md): Promises of 8 ms let a replica answer linearizable reads; off by default, because pipelines gain nothing and site addresses' writes get slower.
- [endpoint-feeds.md](endpoint-feeds.md): Every copy has a feed to each interested worker, so events and invalidations survive a failover.
- [cluster-commands.md](cluster-commands.md): Each shard reports the slots that it has covered, `EVALSHA` fetches a missing script, and `INFO` shares its rounds.
- [shared-endpoints.md](shared-endpoints.md): One port for all primaries of a worker was built and removed, because one shard delayed the others.
- [router.md](router.md): How the router resumes sessions, chooses its endpoint and times requests out, and its first bugs.

## Executing commands

- [class-splits.md](class-splits.md): The three largest classes were split by job at no cost in instructions, and the tools share one RESP channel.
- [executor.md](executor.md): The executor performs no I/O, and repeats a slow request on a thread that owns the shard's data.
- [request-states.md](request-states.md): A request has one state machine, and every wait has a bound.
- [overload.md](overload.md): The measured commit time scales a shard's backlog limit, and requests that queue behind many clients are refused before they execute.
- [reply-gate.md](reply-gate.md): A deposed primary keeps its held replies until the log shows their outcome.
- [committed-reads.md](committed-reads.md): A read of a key that is being written derives the committed version from undo records.
- [command-handlers.md](command-handlers.md): Handlers validate before they write and report errors with exceptions, and one writer bounds all replies.
- [large-commands.md](large-commands.md): A large command runs on a fork of its keys, and its result commits as a group of records.
- [stacked-layers.md](stacked-layers.md): A value with many changes is shared by adding a layer, so `COPY` stays constant in time.
- [slow-replay.md](slow-replay.md): A replica estimates the work of each effect, and replays a slow record on another thread.
- [large-requests.md](large-requests.md): A request of many megabytes is parsed, committed and undone off its worker, and every large command has a timeout.
- [background-fairness.md](background-fairness.md): Each shard can always run one large read and one other task, and a read is cancelled when its client leaves.
- [participant-locks.md](participant-locks.md): A prepared part is one metadata entry, and waiting requests claim their keys.
- [script-sandbox.md](script-sandbox.md): Scripts run on Debian's unpatched Lua, which is guarded from outside.
- [idempotency-tokens.md](idempotency-tokens.md): A token wraps its command and is routed like a key, so stock clients need no change.
- [expiry.md](expiry.md): A logged watermark hides expired data, which bounds the deletions of one request.
- [shard-time.md](shard-time.md): A shard's time is the median of several machines' clocks.
- [client-tracking.md](client-tracking.md): The port that owns a connection tracks its keys, and invalidates them only after the commit.
- [wait-for-replicas.md](wait-for-replicas.md): `WAIT` polls the replicas' positions, and does not wait for one that is down.
- [typed-outcomes.md](typed-outcomes.md): Receipts, tokens and rollbacks no longer decide by an error's text, and why three functions still do.
- [request-path.md](request-path.md): A connection submits requests to channels, outcomes are typed, and a site client on the primary costs a function call.

## Data structures and memory

- [keyspace-table.md](keyspace-table.md): Keys are stored by extendible hashing over sorted segments, so a hash is a scan cursor.
- [sorted-set-layout.md](sorted-set-layout.md): A sorted set is a counted B+tree whose leaves hold the members.
- [shared-field-names.md](shared-field-names.md): Packed hashes refer to frequent field names by number.
- [streams-as-sorted-sets.md](streams-as-sorted-sets.md): A stream is a sorted set of encoded records, and so needs no durability code of its own.
- [allocator.md](allocator.md): The allocator is jemalloc, with the data in prefaulted huge pages.
- [huge-pages-for-buffers.md](huge-pages-for-buffers.md): Each worker's buffers and state start in 32 MiB of huge pages that are never returned; huge pages for the code gained nothing.
- [profile-guided-build.md](profile-guided-build.md): `make` trains the request path on a local cluster, and optimizes it with that profile and across files.
- [defragmentation.md](defragmentation.md): The limit applies to resident memory, and one scan moves allocations out of partly used slabs.
- [compression.md](compression.md): Idle values are compressed with zstd and dictionaries that are trained for each key pattern.
- [compression-latency.md](compression-latency.md): Compression slowed writes through returned pages and shared cores, and not through its work on the workers.
- [bounded-expansion.md](bounded-expansion.md): Commands that need no value leave it compressed, and uncommitted writes expand a bounded size.
- [memory-budget.md](memory-budget.md): Large commands and client buffers reserve from one budget, so that they cannot make other writes fail.
- [remote-reservations.md](remote-reservations.md): A large write first reserves memory and log space on the other nodes.
- [replay-memory.md](replay-memory.md): A replay checks resident memory itself, and slow or idle clients give their buffers up.
- [returning-copies.md](returning-copies.md): A returning node leaves the copies empty that no longer fit into its memory.

## Threads and latency

- [threading-model.md](threading-model.md): One worker owns a shard copy, and passes socket I/O to other workers when it is saturated.
- [event-loop.md](event-loop.md): The loop uses epoll and sleeps by default. The io_uring backend was later removed.
- [request-scheduling.md](request-scheduling.md): A worker prefetches the keys of many sessions together, and limits each session's turn.
- [background-work.md](background-work.md): Background work gets the idle time, and fixed shares on a busy worker.
- [core-pinning.md](core-pinning.md): A busy thread pins itself to a free core.
- [request-cost.md](request-cost.md): The CPU time of pipelined requests was reduced in separately measured steps, including prefetching and compact effects.
- [peak-latency.md](peak-latency.md): The write tail at the peak is time spent waiting. This entry compares the remedies, among them a second journal write in flight.
- [stage-timings.md](stage-timings.md): Workers sample where requests wait, and read the log nodes' answers between their sends.
- [commit-path.md](commit-path.md): An iteration of the event loop is the only batch, and the mechanisms without a gain of their own were removed.
- [commit-path-limits.md](commit-path-limits.md): Packets bound the workers and the disk bounds the tail, while scheduling, polling and link-time optimization gain nothing.
- [saturated-shard.md](saturated-shard.md): A worker limits its sending in each iteration, and offloads sockets by delay instead of utilization.
- [append-pacing.md](append-pacing.md): Feeds are paced at 2 ms. Appends that no commit waited for were deferred, which was later removed.
- [input-batching.md](input-batching.md): Frequent unpipelined requests were read in batches, which was later removed.
- [moving-copies.md](moving-copies.md): Shard copies moved between workers by load, which was later removed.

## The cluster and its operation

- [monitoring.md](monitoring.md): Who exports the cluster's state, when refused writes alert, and where the audit log is written.
- [controller.md](controller.md): The cluster map is the state of a system log, and the controller's planner keeps no state.
- [status-exchange.md](status-exchange.md): One observer in each site collects the status, so failure detection does not slow down with the node count.
- [cluster-wide-state.md](cluster-wide-state.md): The controller executes changes of users and settings, and a node serves only while its users are known to be current.
- [resharding.md](resharding.md): Slot moves are paced, and slow down the writes that would outrun them.
- [keyless-commands.md](keyless-commands.md): A slot move waits for a client that sends a command without keys to every primary.
- [rolling-upgrades.md](rolling-upgrades.md): A cluster version gates new formats, and the operator raises it after the last restart.
- [graceful-stop.md](graceful-stop.md): A stopping node redirects until its clients have left, and closes the rest together with a reply.
- [protobuf-classes.md](protobuf-classes.md): Structs map to the generated Protobuf classes by name, and a mismatch fails to compile.
- [host-names.md](host-names.md): A node uses the last address of a name at once, and refreshes it in the background.
- [secrets-and-certificates.md](secrets-and-certificates.md): Any TLS option selects TLS, and the alerts that could not fire were corrected.
- [version-floor.md](version-floor.md): A rolling upgrade needs a finalized 0.4.0, and older data rises to cluster version 3 after a full stop.
- [tls-reconnect-storms.md](tls-reconnect-storms.md): A bounded queue finishes the handshakes that it has begun, sessions resume, and operators can connect at `max_clients`.
- [slow-gateways.md](slow-gateways.md): A slow data node gives up its site's clients, and a slow log disk its members.
- [draining.md](draining.md): A drained node gets no primaries, gateways or replacements, and a returning site waits for all its machines.
- [hot-shards.md](hot-shards.md): The controller spreads a saturated worker's hot slots in one decision, and each worker takes an import.
- [shard-message-routing.md](shard-message-routing.md): `SPUBLISH` goes only to the nodes with a copy of its shard.
- [cluster-version-5.md](cluster-version-5.md): Everything that release 0.5.0 cannot read waits for cluster version 5.

## Backup and migration

- [backup.md](backup.md): A separate process archives logs and snapshots, and asks the log nodes to delay their trims.
- [backup-restorable-times.md](backup-restorable-times.md): One function of the catalog decides what is restorable, for the status and for the restore.
- [key-repair.md](key-repair.md): A repair of selected keys is a filtered restore, which also deletes the tokens of undone writes.
- [import-export.md](import-export.md): Imports use the client protocol instead of writing snapshots.
- [live-migration.md](live-migration.md): The first live migration followed its source as a replica, and kept its state in ordinary keys.
- [migration-load.md](migration-load.md): The first load overlaps the transfer and builds hashes at once, but misses 200 MB/s.
- [migration-state.md](migration-state.md): A migration is now a fenced state of the cluster, which refuses other writes.
- [durable-trim-holds.md](durable-trim-holds.md): Each archive has a durable hold on the log, which the log nodes copy from each other.
- [archive-parity.md](archive-parity.md): A parity object repairs one damaged archive object of each group.
- [settlement-measurements.md](settlement-measurements.md): Settlements across shards take 6.4 ms at 1,000 a second, and saturate one worker before 4,000.
- [restore-of-transactions.md](restore-of-transactions.md): Records name their causes on other shards, and a restore moves its cuts until no transaction is split.
- [whole-restore-lock.md](whole-restore-lock.md): A whole restore refuses clients and replaces everything, so no resend applies twice and no later key stays.
- [archived-users.md](archived-users.md): The catalog records users and settings, and a restore applies them before it lets clients in.
- [timestamps-before-a-failover.md](timestamps-before-a-failover.md): A new primary marks its first entry, so a restore distrusts the last timestamps of a failed one.

## Testing and reviews

- [model.md](model.md): The Spin model has no channels, and lets any request arrive late, repeatedly or never.
- [transaction-model.md](transaction-model.md): A randomized model of transactions across shards shows the rules that moving homes, resends and expiry add.
- [transaction-simulation.md](transaction-simulation.md): The slot checker checks strict serializability across shards, and the simulator found two livelocks and a wrong answer with it.
- [simulator.md](simulator.md): The production code runs deterministically, under a random subset of the faults for each seed.
- [history-checker.md](history-checker.md): A purpose-built checker handles unknown outcomes, replica reads and pipelines, and must reject wrong histories.
- [random-thresholds.md](random-thresholds.md): Tests randomize the limits that select code paths, and check linearizability across keys.
- [differential-testing.md](differential-testing.md): Commands from a grammar are compared with Valkey, and each write is also undone and replayed.
- [test-time.md](test-time.md): The Python tests mostly wait, so more workers shorten `make test`, and another order does not.
- [go-and-java-clients.md](go-and-java-clients.md): Only an old go-redis is packaged, so the current Go and Java clients ran once.
- [debian-peers.md](debian-peers.md): Without current third-party servers and clients, the tests use Debian's instead of skipping.
- [valkey-test-suite.md](valkey-test-suite.md): KeelKV passed 98.3% of Valkey's applicable tests, and each failure has a reason.
- [independent-check.md](independent-check.md): The documented promises were checked through the client protocol alone, under faults and load.
- [mechanism-pairs.md](mechanism-pairs.md): Reading the code pair by pair of mechanisms found 22 groups of faults that random histories had missed.
- [dependency-review.md](dependency-review.md): The code was read against the behavior of its dependencies, and the faults that this found were fixed.
- [sanitizers-and-fuzzers.md](sanitizers-and-fuzzers.md): A gateway stops resending a request after two nodes have stopped with it, and the new threads and parsers run under sanitizers and fuzzers.
- [test-review.md](test-review.md): Each test edit after 0.2.0 has a verdict on its strictness, and lost assertions were restored.
- [ci-time.md](ci-time.md): CI builds first, and then runs its CPU-bound stages on spare cores beside the tests that wait.
- [transaction-promises.md](transaction-promises.md): The promises and limits that came with transactions across shards, and those that became weaker.

## Instruments and measurements

- [where-the-time-goes.md](where-the-time-goes.md): At the peak with scattered clients, the workers never wait, and requests queue for their iterations.
- [load-generator.md](load-generator.md): Values are a function of a seed, a player and a version, so every answer is checked without storing it.
- [delay-relay.md](delay-relay.md): A user-space relay delays the traffic between local sites, and polls for the last 50 µs.
- [baseline.md](baseline.md): Commit d197716 is the baseline for later gains.
- [command-speed.md](command-speed.md): The CPU time of each command family is compared with Valkey's.
- [figures-0.1.md](figures-0.1.md): This is the performance page of commit 9d4fcc2, which is kept for comparison.
- [figures-0.3.md](figures-0.3.md): Version 0.3 ran alternately with three earlier versions and Valkey; writes gained, and `GET` costs more CPU time.
- [figures-0.5.md](figures-0.5.md): Version 0.5 ran alternately with 0.4.0; the peak's write p99 is 5 ms without steal, and seconds in a long run with it.
- [cost-of-fixes.md](cost-of-fixes.md): The fixes since 0.3.0 cost no measurable latency or CPU time at the peak, and reads without `machine` take a quorum round.
- [scale-out.md](scale-out.md): The first runs on separate machines showed what limits scaling.
- [separate-machines.md](separate-machines.md): Separate machines ran the full peak, sustained loads and faults.
- [real-size.md](real-size.md): The whole 2 TB ran at the peak through snapshots, the loss of a site and its rebuild, and was audited after a cold start.
- [change-stream.md](change-stream.md): What a stream of changes would need beyond the present readers of the log.
- [endpoint-fan-out.md](endpoint-fan-out.md): What a core serves when each endpoint talks to four times as many nodes.
- [real-size-endpoints.md](real-size-endpoints.md): Where the time goes with 2 TB on cluster endpoints: 192 machines carried a third of the peak, and one overloaded shard stalled every client.
- [cost-of-release-0.5-fixes.md](cost-of-release-0.5-fixes.md): The split request path, the witness and the other fixes change no load beyond its noise.

## Reported bugs

Each entry says who found the bug, its cause, the fix, its tests and its cost.

- [absolute-deadline-extended.md](absolute-deadline-extended.md): An absolute deadline was extended after a suspension.
- [acl-rule-disables-user-on-release-0.3.md](acl-rule-disables-user-on-release-0.3.md): A rule for TOKENSET disabled its user on release 0.3.
- [added-node-hides-outdated-majority.md](added-node-hides-outdated-majority.md): An added node let cut-off nodes keep a deleted user.
- [ambiguous-lexical-ranges.md](ambiguous-lexical-ranges.md): A migration removed other members than its source.
- [archive-damage-unnoticed.md](archive-damage-unnoticed.md): Damage of an archive stayed unnoticed, or stayed recorded.
- [archive-mixes-clusters.md](archive-mixes-clusters.md): An archive mixed the data of two clusters.
- [backup-before-mount.md](backup-before-mount.md): A backup that started before its mount never recovered.
- [backup-clock-votes-twice.md](backup-clock-votes-twice.md): One wrong clock decided the times of an archive.
- [backup-compares-lsns-without-epochs.md](backup-compares-lsns-without-epochs.md): The backup compared LSNs without their epochs.
- [backup-loses-all-log-nodes.md](backup-loses-all-log-nodes.md): A backup that missed the replacement of all log nodes stayed stuck.
- [blocked-command-uses-old-time.md](blocked-command-uses-old-time.md): A blocked command used the time of an earlier request.
- [blocked-pop-at-export-limit.md](blocked-pop-at-export-limit.md): A blocked pop across shards got a size error.
- [blocked-timeout-on-deposed-primary.md](blocked-timeout-on-deposed-primary.md): Bug: a deposed primary timed out blocked commands with nil.
- [blocking-pop-times-out.md](blocking-pop-times-out.md): A blocking pop got `UNCERTAIN`, and took its element afterwards.
- [caching-flag-outlasts-transaction.md](caching-flag-outlasts-transaction.md): Bug: CLIENT CACHING applied to the wrong command.
- [cancelled-reservation-wait.md](cancelled-reservation-wait.md): A cancelled request kept waiting for its reservation.
- [caught-oom.md](caught-oom.md): A script that caught OOM let the other writes of its request commit.
- [certificate-reload-race.md](certificate-reload-race.md): A certificate reload raced with a new TLS connection.
- [changed-client-port.md](changed-client-port.md): A changed client port did not listen.
- [cjson-buffer-leak.md](cjson-buffer-leak.md): An interrupted cjson call leaked its buffer.
- [client-kill-through-routers.md](client-kill-through-routers.md): `CLIENT KILL` missed routed clients, and hit others.
- [clients-of-stopped-gateway.md](clients-of-stopped-gateway.md): Two stock clients keep a stopped gateway (open).
- [close-resets-replies.md](close-resets-replies.md): A close destroyed unread replies, so stock clients applied writes twice.
- [closed-connections-of-loading-copy.md](closed-connections-of-loading-copy.md): Bug: closed connections counted toward max_clients while a copy loaded.
- [clusterscan-passes-loading-slots.md](clusterscan-passes-loading-slots.md): `CLUSTERSCAN` passed loading slots.
- [compressed-snapshot-format.md](compressed-snapshot-format.md): Snapshots of 0.3.0 with compressed values did not load.
- [concurrent-stores-all-refused.md](concurrent-stores-all-refused.md): Concurrent large writes were all refused, although one would have fitted.
- [conflict-older-than-history.md](conflict-older-than-history.md): A holder that returned after 64 epochs kept lost writes unreported.
- [connection-state-within-transaction.md](connection-state-within-transaction.md): Bug: a transaction's commands ignored its AUTH and SUBSCRIBE.
- [contention-for-undeclared-keys.md](contention-for-undeclared-keys.md): Contention failed a script with one undeclared key.
- [copied-expired-field.md](copied-expired-field.md): A live migration lost a write to an expired field of a copied hash.
- [copy-caught-up-with-empty-member.md](copy-caught-up-with-empty-member.md): A starting copy served an empty state.
- [corrupt-only-snapshot.md](corrupt-only-snapshot.md): A corrupt snapshot blocked the rebuild from three complete logs.
- [corrupt-uncommitted-tail.md](corrupt-uncommitted-tail.md): One corrupt uncommitted entry blocked every election.
- [creation-event-across-shards.md](creation-event-across-shards.md): The event `new` preceded the other events of a request across shards.
- [cut-off-node-accepts-revoked-password.md](cut-off-node-accepts-revoked-password.md): A cut-off node accepted a revoked password for diagnosis.
- [cut-off-node-omits-new-shard.md](cut-off-node-omits-new-shard.md): A cut-off node reported a topology without the new shards.
- [cut-off-replica-keeps-client-cache.md](cut-off-replica-keeps-client-cache.md): A replica that was cut off left client caches stale.
- [cutover-deadline.md](cutover-deadline.md): A cutover kept the source paused beyond its timeout.
- [cutover-empty-warning.md](cutover-empty-warning.md): A cutover's warning named neither the node nor the cause.
- [cutover-host-names.md](cutover-host-names.md): A cutover over TLS refused replicas that it had reached by host name.
- [cutover-late-rollback.md](cutover-late-rollback.md): A failed cutover ended the pause of a successful one.
- [cutover-plaintext-replica-port.md](cutover-plaintext-replica-port.md): A cutover over TLS refused a reachable replica.
- [cutover-repeat.md](cutover-repeat.md): A repeated cutover skipped its checks.
- [cutover-unlisted-nodes.md](cutover-unlisted-nodes.md): A cutover missed nodes of the source that could accept writes.
- [data-node-of-earlier-cluster.md](data-node-of-earlier-cluster.md): A data node of an earlier cluster stopped every log node.
- [dbsize-counts-expired-keys.md](dbsize-counts-expired-keys.md): DBSIZE counted expired keys.
- [deeply-nested-configuration.md](deeply-nested-configuration.md): A deeply nested TOML key crashed a node.
- [deleted-journal.md](deleted-journal.md): A log node acknowledged writes into deleted files.
- [deletion-crosses-election.md](deletion-crosses-election.md): A shard's removal reported lost writes.
- [deletions-refused-at-the-limits.md](deletions-refused-at-the-limits.md): The new limits refused deletions that free space.
- [deliberate-bug-races.md](deliberate-bug-races.md): The runs with deliberate bugs depended on races.
- [dictionaries-keep-deleted-values.md](dictionaries-keep-deleted-values.md): Dictionaries kept fragments of deleted values.
- [digest-ignores-list-order.md](digest-ignores-list-order.md): The digest ignored the order of a list.
- [disconnect-loses-waiting-publish.md](disconnect-loses-waiting-publish.md): A PUBLISH was lost if its client closed at once.
- [disk-of-earlier-cluster.md](disk-of-earlier-cluster.md): A disk from an earlier cluster joined the current one.
- [disk-stalls-in-tests.md](disk-stalls-in-tests.md): Two tests failed when the shared disk stalled.
- [drained-endpoint-loses-watch.md](drained-endpoint-loses-watch.md): A drain made ioredis execute a transaction without its WATCH (partly open).
- [drained-endpoint-redirects-pop.md](drained-endpoint-redirects-pop.md): A drain restarted the timeout of a waiting pop, and GLIDE got overdue pops.
- [drained-node-loses-lagging-members.md](drained-node-loses-lagging-members.md): A drained log node lost its members when its disk was slow.
- [earlier-backup-holds-new-logs.md](earlier-backup-holds-new-logs.md): The backup of an erased cluster held the logs of its successor.
- [environment-overrides-option.md](environment-overrides-option.md): An environment variable overrode its option in `keelkv cluster`.
- [exported-library-with-zero-byte.md](exported-library-with-zero-byte.md): An exported library with a zero byte stopped Valkey.
- [exports-count-as-reply.md](exports-count-as-reply.md): Exported values counted toward `server.max_output_size`.
- [full-node-discards-pop.md](full-node-discards-pop.md): A full node committed a pop and then discarded its reply.
- [glide-reorders-pipeline.md](glide-reorders-pipeline.md): Open: GLIDE reorders a pipeline after its node crashes.
- [heap-test-raced-background-purge.md](heap-test-raced-background-purge.md): A heap test raced with jemalloc's background thread.
- [hidden-fields-across-shards.md](hidden-fields-across-shards.md): A transaction across shards on a hash with expired fields lost its write, or kept its lock for ever.
- [image-takes-foreign-proof.md](image-takes-foreign-proof.md): A test's machine image took another node's restart proof.
- [init-beside-earlier-map.md](init-beside-earlier-map.md): `cluster init` created a system log that could never elect a leader.
- [invalidations-without-lease.md](invalidations-without-lease.md): A resumed node told a deleted user the names of later keys.
- [keyless-command-waits-during-move.md](keyless-command-waits-during-move.md): A command for the whole shard missed the slots that moved while it waited.
- [killed-client-script.md](killed-client-script.md): `CLIENT KILL` did not stop the script of an endpoint's client.
- [large-request-tests-hit-time-limits.md](large-request-tests-hit-time-limits.md): Two tests of large requests hit unrelated time limits.
- [large-writes-of-several-slots.md](large-writes-of-several-slots.md): A large write with keys of several slots was lost in a resharding.
- [late-function-load.md](late-function-load.md): A late `FUNCTION LOAD` left a deleted library on a new shard.
- [late-registration-hides-script-read.md](late-registration-hides-script-read.md): A later `GET` hid the change of a script's undeclared key.
- [late-sync-mark.md](late-sync-mark.md): A late report of a revert stopped a recovered cluster.
- [leader-verifies-member-without-time.md](leader-verifies-member-without-time.md): A leader trusted a member that had resumed from an image without a time.
- [live-origin-expires.md](live-origin-expires.md): Shards forgot endpoints and routers that were alive.
- [lost-cause-with-reused-lsn.md](lost-cause-with-reused-lsn.md): After a forced recovery, a restore had writes that followed its time.
- [migration-before-first-snapshot.md](migration-before-first-snapshot.md): A slot read as empty until its snapshot began.
- [migration-test-stopped-import-early.md](migration-test-stopped-import-early.md): The migration's comparison stopped the import at an unchecked checkpoint.
- [needless-forced-recovery-advice.md](needless-forced-recovery-advice.md): `status` advised a forced recovery that was not needed.
- [oversized-link-frames.md](oversized-link-frames.md): A script that published over 2 GiB aborted its primary.
- [oversized-resend-is-uncertain.md](oversized-resend-is-uncertain.md): A request that could never fit got `UNCERTAIN` through a router.
- [overtaken-keyspace-events.md](overtaken-keyspace-events.md): An endpoint delivered keyspace events out of order.
- [parked-request-of-closed-client.md](parked-request-of-closed-client.md): A waiting request executed after its client had given up.
- [parts-escape-move-throttle.md](parts-escape-move-throttle.md): Parts of transactions escaped the throttle of a slot move.
- [pops-on-full-log-disks.md](pops-on-full-log-disks.md): Open: pops cannot drain a queue that has filled the log disks.
- [read-only-script-on-unvalidated-exports.md](read-only-script-on-unvalidated-exports.md): A read-only script across shards looped on half of a transaction.
- [rebalance-waits-after-successful-handover.md](rebalance-waits-after-successful-handover.md): Each `rebalance` waited longer than the one before.
- [reconfiguration-during-foreign-lease.md](reconfiguration-during-foreign-lease.md): A returning member caused a loop of reconfigurations, and a false quarantine.
- [relay-test-hit-unused-node.md](relay-test-hit-unused-node.md): The test of a failing relay often failed an unused node.
- [repair-narrows-token-scope.md](repair-narrows-token-scope.md): A repair restored a token with only some of its keys.
- [replacement-discards-only-copy.md](replacement-discards-only-copy.md): The controller discarded the only copy of a write.
- [request-path-errors.md](request-path-errors.md): Six bugs of the request path, among them a message from a refused transaction.
- [resend-between-repairs-loses-token.md](resend-between-repairs-loses-token.md): A repair deleted the token of a write that it had brought back.
- [resent-script-overtakes-later-write.md](resent-script-overtakes-later-write.md): A request ran again after a later one of its connection.
- [resolved-xread-replaces-request.md](resolved-xread-replaces-request.md): A router resent an answered XREAD in place of the next request.
- [restore-stops-expiry.md](restore-stops-expiry.md): A whole restore served expired keys.
- [resumed-blocking-deadline.md](resumed-blocking-deadline.md): A router's resend of a blocking command ignored the time that it had waited.
- [revocation-during-script.md](revocation-during-script.md): `ACL DELUSER` committed half of that user's script.
- [router-changes-cluster.md](router-changes-cluster.md): A running router moved to another cluster.
- [router-resends-crashing-request.md](router-resends-crashing-request.md): A router carried a crashing request to every node.
- [routers-before-authentication.md](routers-before-authentication.md): `KEELKV ROUTE` and routers escaped the limits before authentication.
- [safe-restart-discards-only-copy.md](safe-restart-discards-only-copy.md): `status` called the only holder of a write safe to restart.
- [sanitizer-test-failures.md](sanitizer-test-failures.md): two tests failed by chance under ThreadSanitizer.
- [disk-without-cluster-id.md](disk-without-cluster-id.md): A disk of an earlier 0.3.0 cluster joined the current one.
- [disputed-entry-time.md](disputed-entry-time.md): A restore trusted the earlier of two clocks.
- [drifted-member.md](drifted-member.md): A member whose clock had drifted blocked an election.
- [early-finalization.md](early-finalization.md): An early finalization made all log nodes refuse their own directories.
- [early-listed-slot.md](early-listed-slot.md): node-redis failed on the slot that lists a new shard.
- [early-revocation-acknowledgement.md](early-revocation-acknowledgement.md): A clock jump acknowledged a revocation early.
- [election-outlasts-stalled-holder.md](election-outlasts-stalled-holder.md): An election waited only one second for the holder of acknowledged writes.
- [empty-log-node-ready.md](empty-log-node-ready.md): An empty log node reported ready.
- [epochs-of-two-branches.md](epochs-of-two-branches.md): A returning member outranked the log that had replaced its own.
- [epoll-watch-limit.md](epoll-watch-limit.md): Bug: a node aborted at the limit of epoll watches.
- [example-empty-page.md](example-empty-page.md): The example returned the whole leaderboard for a page of 0 rows.
- [example-ignores-earlier-seasons.md](example-ignores-earlier-seasons.md): The updated example undid a season's end of 0.3.0.
- [example-player-names.md](example-player-names.md): A player name without a hash tag stopped the example's pending work.
- [example-publishes-old-rating.md](example-publishes-old-rating.md): The example backend published an old rating.
- [example-transactions.md](example-transactions.md): The example settles a match and makes a trade with one script each.
- [example-season-end.md](example-season-end.md): The example's season end restored old ratings and reversed ties.
- [excluded-member-blocked-forced-recovery.md](excluded-member-blocked-forced-recovery.md): An election that could not win blocked the forced recovery.
- [expiry-of-client-authority.md](expiry-of-client-authority.md): Bug: the expiry of the clients' authority was not reported.
- [expiry-of-long-names.md](expiry-of-long-names.md): Expiry of long names stopped every data node.
- [export-overwrites-file.md](export-overwrites-file.md): An export overwrote a file that appeared meanwhile.
- [exported-library-refused.md](exported-library-refused.md): Valkey refused an export because of a library.
- [failed-move-kept-member-out.md](failed-move-kept-member-out.md): A promise for a failed move kept a member out for good.
- [failed-upload-keeps-partial-file.md](failed-upload-keeps-partial-file.md): A failed upload kept its partial file in a directory archive.
- [failover-cancels-rebalancing.md](failover-cancels-rebalancing.md): `failover` cancelled a rebalancing.
- [field-deadlines-compressed-before-finalization.md](field-deadlines-compressed-before-finalization.md): A restart before finalization took a multiple of `max_memory`.
- [finalization-ignores-second-backup.md](finalization-ignores-second-backup.md): Finalization locked out the backup of a second archive.
- [finalization-through-old-node.md](finalization-through-old-node.md): Finalization reported success through an old node.
- [first-election-ignored-slow-nodes.md](first-election-ignored-slow-nodes.md): A new copy's election ignored a running holder.
- [first-tracker-misses-write.md](first-tracker-misses-write.md): Bug: a port's first tracking client missed an uncommitted write.
- [flush-during-first-freeze.md](flush-during-first-freeze.md): FLUSHALL that waited for a freeze left the moved keys.
- [flush-of-many-scripts.md](flush-of-many-scripts.md): SCRIPT FLUSH failed with many scripts.
- [force-request-expires-during-replay.md](force-request-expires-during-replay.md): A forced recovery expired while its copy replayed the log.
- [forced-recovery-deleted-intact-log.md](forced-recovery-deleted-intact-log.md): A returning member deleted the only intact log.
- [forced-recovery-inside-record-group.md](forced-recovery-inside-record-group.md): A forced recovery hung inside a large write.
- [forced-recovery-loses-slot-moves.md](forced-recovery-loses-slot-moves.md): A forced recovery left slots with two owners or none.
- [force-recover-overlooks-silent-member.md](force-recover-overlooks-silent-member.md): `force-recover` found no shard just after a log node had gone silent.
- [forced-recovery-races.md](forced-recovery-races.md): A forced recovery raced with an election and with a late sync mark.
- [forced-recovery-of-corrupt-log.md](forced-recovery-of-corrupt-log.md): A forced recovery timed out on a corrupt log.
- [forced-recovery-of-corrupt-snapshot.md](forced-recovery-of-corrupt-snapshot.md): A forced recovery timed out on a corrupt snapshot.
- [forced-recovery-skips-replica.md](forced-recovery-skips-replica.md): A forced recovery continued without the newest replica.
- [fork-omits-watermark.md](fork-omits-watermark.md): A large command expired one of two keys on replicas.
- [forwarding-between-releases.md](forwarding-between-releases.md): Bug: a gateway and a primary of different releases could not communicate.
- [freed-pages-refused-writes.md](freed-pages-refused-writes.md): Freed pages made writes fail.
- [frozen-snapshot-upload.md](frozen-snapshot-upload.md): A frozen upload kept the next snapshot from fitting.
- [full-member-forgot-commit.md](full-member-forgot-commit.md): A member on a full disk dropped reported commits.
- [glide-default-timeout.md](glide-default-timeout.md): GLIDE's default timeout expires in some failovers (open).
- [glide-subscriber-on-former-gateway.md](glide-subscriber-on-former-gateway.md): GLIDE's subscriptions paused after a gateway's restart.
- [growth-at-the-memory-limit.md](growth-at-the-memory-limit.md): Requests without the growth flag passed the memory limit.
- [hash-seed-after-password-change.md](hash-seed-after-password-change.md): Bug: a password change made scans skip keys.
- [held-messages-dropped.md](held-messages-dropped.md): A node dropped messages without disconnecting their subscribers.
- [image-before-first-shard-time.md](image-before-first-shard-time.md): A corrected wall clock hid the revert of a newly started log node.
- [import-check-ignores-libraries.md](import-check-ignores-libraries.md): The check of an import did not compile its libraries.
- [import-drops-producer-state.md](import-drops-producer-state.md): An import dropped the IDMP state of a stream.
- [import-reload-needs-first-address.md](import-reload-needs-first-address.md): A live import lost its copy while the node of `--address` was down.
- [increment-test-missed-its-window.md](increment-test-missed-its-window.md): The expected failure of a repeated INCR passed now and then.
- [invalidation-behind-blocked-command.md](invalidation-behind-blocked-command.md): Bug: an invalidation waited behind a blocked command.
- [ioredis-duplicate-shard-messages.md](ioredis-duplicate-shard-messages.md): ioredis got each sharded message twice.
- [keep-new-keys-deletes-keys.md](keep-new-keys-deletes-keys.md): `--keep-new-keys` deleted keys whose archived value had expired.
- [keyless-commands-miss-slot-moves.md](keyless-commands-miss-slot-moves.md): DBSIZE, SCAN and FLUSHALL missed slot moves without an error.
- [keyless-script-on-replica.md](keyless-script-on-replica.md): Bug: a script without declared keys read stale keys on a replica.
- [killed-import-leaves-keys.md](killed-import-leaves-keys.md): A killed import left temporary keys for good.
- [large-del-during-waiting-move.md](large-del-during-waiting-move.md): A DEL of thousands of keys can get OOM (open).
- [large-removals-misjudge-memory.md](large-removals-misjudge-memory.md): Large removals made other writes fail, or exceeded the memory limit.
- [large-slot-move-exceeds-memory.md](large-slot-move-exceeds-memory.md): The move of a large slot exceeded `max_memory`.
- [large-write-cancelled-by-reset.md](large-write-cancelled-by-reset.md): Bug: a reset connection cancelled a large write on a site address.
- [late-catalog-write.md](late-catalog-write.md): A late PUT reverted the catalog.
- [late-import-requests.md](late-import-requests.md): A late request of a finished import overwrote newer writes.
- [late-memory-pressure.md](late-memory-pressure.md): Expansions waited for a measurement to raise the memory pressure.
- [late-request-of-killed-import.md](late-request-of-killed-import.md): A late request of a killed import overwrote newer writes.
- [late-token-of-killed-repair.md](late-token-of-killed-repair.md): A killed repair's late request changed a token.
- [later-pop-overtakes-blocked-client.md](later-pop-overtakes-blocked-client.md): A later pop can overtake a blocked client (partly open).
- [leader-waits-for-unverified-refill.md](leader-waits-for-unverified-refill.md): A leader without a quorum prevented a forced recovery.
- [lifetime-check-attempts.md](lifetime-check-attempts.md): The check of a deliberate lifetime bug had one attempt instead of twenty.
- [log-disk-filled-by-failing-snapshot.md](log-disk-filled-by-failing-snapshot.md): A snapshot that did not fit took the space that deletions need.
- [log-outruns-first-snapshot.md](log-outruns-first-snapshot.md): A fast writer filled the log disks before the first snapshot.
- [lowered-lease-duration.md](lowered-lease-duration.md): Lowering the lease duration allowed a stale read.
- [migration-abort-status.md](migration-abort-status.md): The import exited with 0 after an abort.
- [migration-failed-reload.md](migration-failed-reload.md): A failed reload deleted a complete copy.
- [migration-incomplete-slots.md](migration-incomplete-slots.md): A copy with missing keys looked complete.
- [limit-reached-during-block.md](limit-reached-during-block.md): A block committed in part if the node reached its memory limit meanwhile.
- [migration-misses-new-shard.md](migration-misses-new-shard.md): A live migration left a new shard without a library.
- [migration-source-demotion.md](migration-source-demotion.md): A planned failover of the source reloaded a lagging import.
- [migration-source-failover.md](migration-source-failover.md): FAILOVER on the source selected the import.
- [migration-source-history.md](migration-source-history.md): The import misjudged a restarted or reshaped source.
- [migration-split-transactions.md](migration-split-transactions.md): KeelKV showed half of a transaction of the source.
- [node-redis-discovery-hangs.md](node-redis-discovery-hangs.md): node-redis waited without a limit for a crashed node.
- [node-redis-drops-removed-shard.md](node-redis-drops-removed-shard.md): node-redis fails a request to a shard that is being removed (open).
- [node-redis-loses-shard-channel.md](node-redis-loses-shard-channel.md): node-redis loses a moved shard channel (open).
- [noloop-hides-expiry.md](noloop-hides-expiry.md): Bug: NOLOOP hid an expiry that the client's own request had met.
- [observed-crash-hides-revert.md](observed-crash-hides-revert.md): A copy trusted a reverted member because it had seen the other holder crash.
- [outgoing-connection-takes-port.md](outgoing-connection-takes-port.md): An outgoing connection keeps a node from listening (open for other programs).
- [overload-outruns-refusals.md](overload-outruns-refusals.md): Sustained overload outran the refusals and the snapshots.
- [own-cluster-taken-for-another.md](own-cluster-taken-for-another.md): A data node took its own cluster for another, and exited.
- [own-script-write-invalidated-late.md](own-script-write-invalidated-late.md): A connection's own script write was invalidated after its reply.
- [partial-transaction-at-limit.md](partial-transaction-at-limit.md): A transaction with a script applied in part at a limit.
- [password-behind-token.md](password-behind-token.md): A refused IDEMPOTENT showed a password.
- [patterns-omit-key-tables.md](patterns-omit-key-tables.md): `MEMORY PATTERNS` omitted the key tables.
- [paused-feed-starves-copy.md](paused-feed-starves-copy.md): A copy stayed loading because each pause of its feed cost a round trip.
- [paused-read-counts-moved-keys.md](paused-read-counts-moved-keys.md): DBSIZE counted moved keys twice.
- [pipeline-waits-for-backlog.md](pipeline-waits-for-backlog.md): Bug: each write of a pipeline waited for the backlog in turn.
- [pops-for-closed-clients.md](pops-for-closed-clients.md): Bug: a blocking pop took an element for a client that had left.
- [proxied-requests-reach-previous-release.md](proxied-requests-reach-previous-release.md): Proxied control requests could reach release 0.3.
- [publish-after-failed-write.md](publish-after-failed-write.md): Bug: a message was delivered although the write before it had failed.
- [publish-fan-out.md](publish-fan-out.md): Bug: one message to many subscribers exceeded the memory limit.
- [endless-defragmentation.md](endless-defragmentation.md): Bug: a defragmentation pass never ended, and kept every worker busy.
- [quadratic-pattern-matching.md](quadratic-pattern-matching.md): Bug: a pattern of a subscription or an ACL rule stalled its worker.
- [quarantine-deletes-unreplicated-prefix.md](quarantine-deletes-unreplicated-prefix.md): A returning member deleted the second copy of a recovered log.
- [rate-limit-starves-snapshot-load.md](rate-limit-starves-snapshot-load.md): A low rebuild rate made snapshot loads fail.
- [read-older-than-event.md](read-older-than-event.md): Bug: a READONLY read was older than a keyspace event.
- [rebalance-before-handovers.md](rebalance-before-handovers.md): `rebalance` returned before the primaries moved.
- [recovered-map-deletes-refilled-shard.md](recovered-map-deletes-refilled-shard.md): A recovered map deleted a shard that had been refilled.
- [recovered-map-has-other-shards.md](recovered-map-has-other-shards.md): A recovered map lacked an added shard, or listed a removed one.
- [recovered-source-serves-early.md](recovered-source-serves-early.md): A recovered shard served moved slots while their owner was loading.
- [redirected-tracking-loses-read.md](redirected-tracking-loses-read.md): A read of a client that tracks with REDIRECT lost its registration.
- [redirection-loop-on-reused-port.md](redirection-loop-on-reused-port.md): Bug: a site client was redirected to its own connection without end.
- [redis-py-cache-hangs.md](redis-py-cache-hangs.md): Bug: redis-py with its cache hung after one MOVED.
- [redis-py-forgets-seeds.md](redis-py-forgets-seeds.md): redis-py does not leave a site whose only data node is down (open).
- [redis-py-pipeline-resends.md](redis-py-pipeline-resends.md): The documented at-most-once settings did not cover redis-py's pipelines.
- [refilled-shard-keeps-old-code.md](refilled-shard-keeps-old-code.md): A refilled shard ran a deleted function.
- [refusal-for-each-shard.md](refusal-for-each-shard.md): After a resharding, redis-py failed once for each shard.
- [refused-client-hides-slow-fan-out.md](refused-client-hides-slow-fan-out.md): One client's refusal hid another's missed slot moves.
- [refused-resubscription.md](refused-resubscription.md): Stock clients stayed unsubscribed after a long partition.
- [rejecting-partition.md](rejecting-partition.md): A partition that rejects connections counted as an observation.
- [reload-during-start.md](reload-during-start.md): Bug: SIGHUP ended a starting node.
- [reload-of-foreign-client-certificate.md](reload-of-foreign-client-certificate.md): Bug: a reload accepted another host's certificate for clients.
- [reload-prompts-for-passphrase.md](reload-prompts-for-passphrase.md): Bug: the reload of an encrypted key hung a node.
- [removed-node-keeps-subscribers.md](removed-node-keeps-subscribers.md): A removed data node kept subscribers that got no messages.
- [removed-shard-discards-lost-writes.md](removed-shard-discards-lost-writes.md): A returning log node deleted the lost writes of a removed shard.
- [removed-shard-leaves-archive-gap.md](removed-shard-leaves-archive-gap.md): Reboots after a shard's removal left a gap in the archive.
- [removed-shard-released-before-upload.md](removed-shard-released-before-upload.md): The backup released a removed shard's log before its upload.
- [script-reads-in-migration.md](script-reads-in-migration.md): A script across shards that only read got `MIGRATING`.
- [second-watch-after-lost-watch.md](second-watch-after-lost-watch.md): A second `WATCH` satisfied `IFWATCHED` after a lost watch.
- [shared-authority.md](shared-authority.md): With one certificate authority, an application's certificate had peer access.
- [slow-locks-starve-slot-move.md](slow-locks-starve-slot-move.md): Transactions with a busy home kept a slot move from freezing.
- [slow-part-without-time-limit.md](slow-part-without-time-limit.md): A slow part of a block stopped its shard without a time limit.
- [slow-scripts-and-overload.md](slow-scripts-and-overload.md): Slow scripts escaped the overload refusals.
- [source-clock-offset.md](source-clock-offset.md): A live migration lost data if the source's clock had an offset.
- [stopped-permission-check.md](stopped-permission-check.md): A script stopped inside `acl_check_cmd` gave clients each other's replies.
- [stored-replies-exceed-memory.md](stored-replies-exceed-memory.md): Stored replies were outside the memory budget.
- [stored-reply-freezes-moves.md](stored-reply-freezes-moves.md): One stored large reply froze every slot move for seconds.
- [thread-stacks-and-limits.md](thread-stacks-and-limits.md): Small stacks crashed nodes, and a limit on tasks froze them.
- [token-pause-permission.md](token-pause-permission.md): Any user could pause the writers of any slot.
- [token-resend-across-shards.md](token-resend-across-shards.md): The resend of a token across shards was refused, although its request had executed.
- [unauthorized-internal-requests.md](unauthorized-internal-requests.md): A deleted user's cluster command executed, or crashed the primaries.
- [unconfirmed-node-accepts-revoked-password.md](unconfirmed-node-accepts-revoked-password.md): Nodes that could not confirm their users accepted revoked passwords.
- [unusable-exports.md](unusable-exports.md): An export failed on a FUSE mount, and Redis 8.10 refused another.
- [wait-follows-moved-slot.md](wait-follows-moved-slot.md): `WAIT` counted the replicas of another shard.
- [wait-omits-undeclared-key.md](wait-omits-undeclared-key.md): `WAIT` omitted the shard of an undeclared key or a token.
- [waits-in-shared-session.md](waits-in-shared-session.md): One client's `WAIT` stalled the other clients of its shard.
- [witness-hides-restored-machine.md](witness-hides-restored-machine.md): A witness vouched for a log machine that was restored from an image.
- [write-during-whole-restore.md](write-during-whole-restore.md): A write with a token during a whole restore was lost or applied twice.
- [repair-tokens-and-keys-disagree.md](repair-tokens-and-keys-disagree.md): A restore decided on tokens and keys separately.
- [repeated-forced-recoveries.md](repeated-forced-recoveries.md): A discarded branch with more forced recoveries overruled the current log.
- [replaced-machine-resumes.md](replaced-machine-resumes.md): A replaced machine resumed and stopped shards.
- [replaced-password-forces-recovery.md](replaced-password-forces-recovery.md): A replaced password authorized a forced recovery.
- [replayed-auth.md](replayed-auth.md): A replayed block confirmed AUTH without executing it.
- [replica-expires-moved-key.md](replica-expires-moved-key.md): A replica expired a key that the new owner had renewed.
- [reply-off-sends-queued.md](reply-off-sends-queued.md): CLIENT REPLY OFF sent QUEUED for a subscription command.
- [resent-block-loses-watch.md](resent-block-loses-watch.md): Stock clients resent a transaction without its WATCH (partly open).
- [resent-crash.md](resent-crash.md): A request that crashes its primary can crash a second copy (open).
- [reshard-of-full-cluster.md](reshard-of-full-cluster.md): A resharding at max_memory crashed every data node.
- [restarted-blocking-timeout.md](restarted-blocking-timeout.md): A change of primary restarted the timeout of a blocking pop, and clients discarded its element (partly open).
- [restore-check-refuses-large-groups.md](restore-check-refuses-large-groups.md): The check of a restore refused a stream that the restore accepts.
- [export-misses-reloaded-slot.md](export-misses-reloaded-slot.md): An export missed a slot that a live migration reloaded meanwhile.
- [finalization-forgets-old-backup.md](finalization-forgets-old-backup.md): Restarted log nodes forget a running backup of an old release.
- [restore-during-migration-load.md](restore-during-migration-load.md): A restore to a time during a migration's load lacked keys.
- [restricted-promises.md](restricted-promises.md): Promises of 0.3.0 that the manual had restricted without a fix.
- [status-lists-migration-load.md](status-lists-migration-load.md): `backup status` listed the times of a migration's load.
- [upgraded-backup-leaves-gap.md](upgraded-backup-leaves-gap.md): Upgrading the backup process left a gap in the archive.
- [restore-fails-at-script-limit.md](restore-fails-at-script-limit.md): An archive with over 100,000 scripts could not be restored.
- [restore-fails-during-resharding.md](restore-fails-during-resharding.md): A slot move failed a restore.
- [restore-includes-later-writes.md](restore-includes-later-writes.md): A restore included later writes with exit status 0.
- [restore-into-unfinalized-cluster.md](restore-into-unfinalized-cluster.md): A restore into an unfinalized cluster failed after writing keys.
- [restore-of-differing-libraries.md](restore-of-differing-libraries.md): A restore mishandled libraries that differed between shards.
- [restarted-gateway-misses-own-write.md](restarted-gateway-misses-own-write.md): A restarted gateway missed writes that it had acknowledged.
- [restarted-replica-misses-wait.md](restarted-replica-misses-wait.md): A restarted replica missed writes that WAIT had confirmed.
- [resumed-member-hides-unsynced-record.md](resumed-member-hides-unsynced-record.md): An election ignored an unsynced record after a member had resumed from a memory image.
- [resumed-memory-image.md](resumed-memory-image.md): A log process resumed from an old memory image, and voted.
- [resumed-node-serves-deleted-user.md](resumed-node-serves-deleted-user.md): A resumed node briefly served a deleted user.
- [resumed-site.md](resumed-site.md): A whole site resumed from memory images, and elected its old log.
- [retired-witnesses.md](retired-witnesses.md): Retired log nodes blocked an election.
- [reused-shard-id.md](reused-shard-id.md): A new shard reused a lost shard's ID, and its log was deleted.
- [revoked-monitor.md](revoked-monitor.md): Bug: MONITOR outlasted its permission.
- [revoking-the-default-user.md](revoking-the-default-user.md): A leaked password of `default` could not be revoked.
- [router-pipeline-deadlock.md](router-pipeline-deadlock.md): A pipeline of large reads and writes never ended through a router.
- [pop-in-two-failovers.md](pop-in-two-failovers.md): A pop lost its element in two successive failovers.
- [s3-prefix-reported-as-corruption.md](s3-prefix-reported-as-corruption.md): An unusable S3 prefix was reported as corruption.
- [scan-on-reused-port.md](scan-on-reused-port.md): Bug: a SCAN continued on another shard.
- [script-caches-exceed-memory.md](script-caches-exceed-memory.md): Bug: compiled scripts on replicas made writes fail.
- [script-message-overtakes-write.md](script-message-overtakes-write.md): Bug: a script's message overtook an earlier write of its connection.
- [script-writes-unverified-slot.md](script-writes-unverified-slot.md): A script wrote to a recovered shard's unverified slots.
- [scripts-that-assumed-no-stall.md](scripts-that-assumed-no-stall.md): Two regression scripts assumed that no process stalls.
- [second-recovery-ignores-returned-log.md](second-recovery-ignores-returned-log.md): A second forced recovery ignored the only intact log.
- [self-connection.md](self-connection.md): A connection to a stopped node reached itself.
- [shard-channel-redirection-loop.md](shard-channel-redirection-loop.md): Bug: gateways redirected a shard channel to each other.
- [single-data-site.md](single-data-site.md): `init` crashed with data nodes in one site.
- [slow-member-paced-snapshots.md](slow-member-paced-snapshots.md): One slow log disk paced every snapshot.
- [slow-readers-refuse-large-request.md](slow-readers-refuse-large-request.md): Slow readers made another client's large write fail.
- [snapshot-keeps-expanded-values.md](snapshot-keeps-expanded-values.md): A snapshot kept changed values expanded.
- [slow-writes-to-compressed-hashes.md](slow-writes-to-compressed-hashes.md): Slow writes to compressed hashes exceeded 110% of a small `max_memory`.
- [snapshot-queue-memory.md](snapshot-queue-memory.md): Writes during a slow snapshot exceeded the memory limit.
- [source-certificates-with-host-names.md](source-certificates-with-host-names.md): A migration dialed numeric addresses that its certificates lacked.
- [split-block-copies-reply.md](split-block-copies-reply.md): A gateway copied a block's large reply twice.
- [staged-value-counts-twice.md](staged-value-counts-twice.md): A large write counted its value twice.
- [stale-restart-proof.md](stale-restart-proof.md): A log node voted with an earlier directory.
- [stalled-member-postponed-snapshots.md](stalled-member-postponed-snapshots.md): A stalled log disk postponed snapshots.
- [stock-client-resends.md](stock-client-resends.md): Stock clients with default settings can apply a write twice (open).
- [stream-added-count-overflow.md](stream-added-count-overflow.md): A stream's count of added entries overflowed and stopped restores.
- [strings-above-4-gib.md](strings-above-4-gib.md): A string above 4 GiB made its shard unrecoverable.
- [superseded-cluster-command.md](superseded-cluster-command.md): A superseded command waited without end.
- [suspended-hypervisor.md](suspended-hypervisor.md): Guests of one hypervisor confirmed a stale read.
- [suspended-observer.md](suspended-observer.md): A suspended primary continued with a reverted member.
- [test-primary-handed-back.md](test-primary-handed-back.md): The controller moved the primary that a test had chosen.
- [test-witness-wait.md](test-witness-wait.md): A test waited for a health that its scenario does not need.
- [thread-limit.md](thread-limit.md): A limit on tasks aborted nodes.
- [timeouts-in-log-rules.md](timeouts-in-log-rules.md): The rules of the log that depend on time.
- [tls-buffers-of-idle-connections.md](tls-buffers-of-idle-connections.md): Bug: idle TLS connections kept their largest buffers.
- [tls-close-before-handshake.md](tls-close-before-handshake.md): Bug: a TLS client that was refused at once got no answer.
- [tls-close-notify-ignored.md](tls-close-notify-ignored.md): Bug: a node ignored TLS close_notify.
- [tls-encrypts-whole-replies.md](tls-encrypts-whole-replies.md): Bug: a large TLS reply was encrypted at once.
- [token-archived-during-repair.md](token-archived-during-repair.md): A repair kept the token of a write that was archived while it ran.
- [token-block-with-connection-command.md](token-block-with-connection-command.md): A token's block with CLIENT SETNAME could not be resent to another address.
- [token-of-refused-block.md](token-of-refused-block.md): The token of a block stored a script's refusal.
- [token-replay-by-another-user.md](token-replay-by-another-user.md): A token gave a script's reply to another user.
- [token-scope-inexact.md](token-scope-inexact.md): A repair misjudged which keys a token had written.
- [tools-keep-old-addresses.md](tools-keep-old-addresses.md): The backup and the restore depended on nodes that had gone.
- [tools-trust-stale-topology.md](tools-trust-stale-topology.md): Tools trusted one node's topology.
- [tracking-of-undeclared-keys.md](tracking-of-undeclared-keys.md): Bug: a cache was not told about keys that a script had not declared.
- [trim-during-route-failure.md](trim-during-route-failure.md): Bug: a trim during a route failure failed the writes of site clients.
- [trim-hold-lost-at-restart.md](trim-hold-lost-at-restart.md): A restart dropped the trim hold.
- [trim-hold-misses-log-nodes.md](trim-hold-misses-log-nodes.md): Log nodes trimmed before they had a running backup's hold.
- [two-clocks-far-apart.md](two-clocks-far-apart.md): One clock that was ahead extended lifetimes.
- [two-sites-without-primary.md](two-sites-without-primary.md): Two sites run, and the shard waits for the third (open).
- [unblock-lost-in-failover.md](unblock-lost-in-failover.md): Bug: CLIENT UNBLOCK was lost in a failover.
- [unconfirmed-snapshot.md](unconfirmed-snapshot.md): A replica's unconfirmed snapshot could replace the log.
- [uncounted-element-bytes.md](uncounted-element-bytes.md): Changes of large elements and long key names were not counted as work.
- [uncounted-pattern-matching.md](uncounted-pattern-matching.md): HSCAN MATCH stalled its worker.
- [uncreated-shard-on-lost-node.md](uncreated-shard-on-lost-node.md): A log node that failed during `reshard` blocked it for good.
- [unobserved-restart.md](unobserved-restart.md): A reverted member elected a log without acknowledged writes.
- [unreadable-sector.md](unreadable-sector.md): One unreadable sector stopped a log node at each start.
- [unreported-blocked-removal.md](unreported-blocked-removal.md): `status` missed a removal without room.
- [unreported-missing-copy.md](unreported-missing-copy.md): `status` missed a copy that did not run.
- [unreported-xread.md](unreported-xread.md): Bug: an XREAD with `$` that had not blocked yet skipped the entries of a failover.
- [urgent-input-starves-timers.md](urgent-input-starves-timers.md): A lagging replica kept its worker in one iteration for minutes.
- [users-with-many-patterns.md](users-with-many-patterns.md): Users with many key patterns made ACL changes time out.
- [verify-misses-differences.md](verify-misses-differences.md): `migration verify` missed two kinds of difference.
- [verify-with-several-sites.md](verify-with-several-sites.md): `migration verify` failed with the addresses of several sites.
- [wait-counts-deposed-primary.md](wait-counts-deposed-primary.md): WAIT counted a deposed primary.
- [wait-counts-diverged-replica.md](wait-counts-diverged-replica.md): WAIT counted a replica of a discarded log.
- [watch-ignored-by-late-fork.md](watch-ignored-by-late-fork.md): A transaction that waited for its turn ignored WATCH.
- [write-pause-misses-other-slots.md](write-pause-misses-other-slots.md): The pause of a repair missed writes that were addressed by another slot.
- [writes-on-full-log-disks.md](writes-on-full-log-disks.md): Writes on full log disks took the space that recovery needs.
- [written-key-blocks-repair.md](written-key-blocks-repair.md): A repair failed on a key that clients kept writing.
- [wrong-clock-starves-transactions.md](wrong-clock-starves-transactions.md): A wall clock that was ahead starved its node's transactions.
- [xread-resend-skips-entries.md](xread-resend-skips-entries.md): Bug: a resent XREAD with `$` skipped entries.
