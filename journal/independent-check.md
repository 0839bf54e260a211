# Checking the promises independently

**Problem.** The fault tests had passed tens of millions of operations. That says little about a promise
that no checker looks at. This check was made by a model, from the requirements, the README and docs/ alone, without reading
the implementation. docs/developers/guarantees.md has the resulting map and the totals.

## Promises that nothing checked

| Promise | Why a violation would have passed | Now |
|---|---|---|
| A key expires at its deadline | Expiry could happen at any time after the write was sent, or never | It may not precede the send time plus the TTL, and no primary may show the value after the reply time plus the TTL |
| A replica connection never sees older state than it has seen | Each key was checked alone, and every read of a pair read both keys. The reader never wrote. | Reads of either key of a pair alone; the reader also writes |
| Replicas apply the whole log | A replica that stays stale for good is a valid stale replica | At the end every replica must return the primary's value of every key |
| Clients never get `ASK` or `TRYAGAIN` | The recorder took every Redis refusal for valid | Only the errors in docs/developers/clients.md are |
| Tokens cover transactions and scripts | Under faults, a token wrapped only `INCR` | It also wraps `MULTI` and `EVAL` |
| Replicas run read-only scripts | No history had one | `EVAL_RO` |
| Messages arrive in order, at most once, and never for a lost write | Tested only without failovers | `tests/fault/test_pubsub.py` |
| Deadlines, tokens, code and users survive everything that values survive | Each was tested against one event | `tests/fault/test_durable_metadata.py` |

Each new check has a test in which it must fail: a constructed history, an isolated replica, or a build
with a deliberate bug.

## Bugs found

**A read-only script on a replica failed during a slot move.** `EVAL_RO` with declared keys got
`ERR Script attempted to access a non local key` instead of a value or `MOVED`, on both replicas, for a few
milliseconds around the change of ownership. The first run on separate machines with the new requests
showed it 13 times in 34 reshardings. Earlier histories sent scripts only to primaries, and the resharding
tests of stock clients do not read from replicas. It is fixed, with a regression test. A later rolling upgrade
showed it once more, on a node that still ran 0.1.0.

**A failed snapshot was reported for good.** After one copy's snapshot had failed during an outage,
`cluster status` kept that problem although another copy stored a snapshot every 3 s. An operator who waits
for "no problem" between the sites of a rolling restart would wait forever. One of the 16 long random runs
showed it, and the first mixed-version run again. It needs the failure on a copy that never takes another
snapshot, and a test that then waits for health; the random tests do so only after a wipe or a resharding.
Fixed in e21b4b8. That seed has passed in three runs since, but it depends on timing, and there is no
deterministic regression test.

**docs/developers/clients.md promised a wait before every `CLUSTERDOWN`.** In the recorded histories most came at
once: only the first commands of an outage wait. That behavior is the useful one, so the page was corrected.

Runs outside the suite found nothing further: a rolling upgrade from 0.1.0, one node at a time in two orders,
with random faults, a resharding and a wiped log node after each step; and random faults with io_uring, and
with committed-version reads off.

**Four soak tests failed on separate machines, and the cause was the machines' setup.** Two showed requests
coming back as their own replies, and two a port in use. Those machines take ephemeral ports from 16384 on, which
includes the tests' ports. A client that keeps connecting to a stopped node there eventually connects to itself,
and holds the port. The tests ran there with ports below that range afterwards, and docs/operators/configuration.md now
states the rule.

## Review of test edits

A fault test that fails is not to be loosened, so a model that did not write an edit checks it.

| Edit | Check | Outcome |
|---|---|---|
| 35a38d4 adds the fault `interrupt_adoption`, because `ShardBugs` no longer found one deliberate bug | The bug list, the limit of 1,000 seeds and the oracle are unchanged, and no fault was removed. `ShardBugs` accepts any violation, so a fault that broke the cluster by itself would satisfy it. But the exposing seeds (0 to 6) pass without a bug, and each report is the expected kind: a stale read, a lost write or a diverged copy. | As strict. It also adds a fault to the tests that must pass. |
| 7980bed changes `LaterLeaderDeletesCopyOfMemberThatWasDownDuringItsMove` from "the log is absent" to "its size is 0" | That follows the tombstone design. The precondition and the voters are checked more exactly, and the epoch is new. But an empty log that still voted in the old membership would also have size 0, and that was the very bug. | Stricter in three ways, weaker in one. The test now also checks that the tombstone names the new member and does not vote. |
| d2d4c03 makes the simulated host reread the snapshot LSN on each retry | It changes the host, not the oracle, the faults or the timeouts, and removes an exemption for forced recovery. With the change reverted, seed 46632 still fails at 4db8223. | As strict. The simulator now assumes that the data node retries like this, and does not run that code. The regression test is one seed, so it stops reaching the case when the draws change. |
| e849b4b asserts in `test_disks_fill_and_a_snapshot_frees_them` that two disks were full twice | The workload and the other assertions are unchanged | Stricter: before, it passed if no disk ever filled |
| 9f3a58e makes the simulated disk tear whole blocks | Every earlier outcome is still possible, and the bytes around a write can now be damaged too | Stricter |
| f411834 uses 512-byte segments only in random runs, after e849b4b had given them to scenario tests too and two of those failed | The scenarios' limits and seeds are unchanged, and they run with the segment size that they had in 0.1.0. Random runs keep the small segments. | As strict as in 0.1.0 |
| `test_checker_catches_deliberate_bug` now checks the history also after a timeout, in builds with a bug | With `bug_commit_on_one_site`, two diverged logs were once joined into one that no copy could apply, so no primary was elected and the test failed before its assertion. The run without a bug still fails on any timeout. | As strict, by a second model: a build with a bug still passes only if its history has a violation |
| 51d8569 drops 0.1.0's `EVAL_RO` error from the history of the upgrade test | It removes only replica reads with that text, only of a site whose old data node has just stopped, and only when the earlier executable is another one. The same reply from an upgraded node still fails. | As strict for the new code |
| `test_pubsub.py` follows `MOVED` while it waits for the successor's first commit | `make verify` failed once in the build with `bug_commit_on_one_site`: a copy diverged, the controller replaced the successor, and the test had assumed that it stays. A correct build may replace it too. The assertions and the workload are unchanged. | As strict for its promises. The check noted that a real divergence no longer failed it by accident, and that timeouts now nest; both have assertions now. |

## Rare branches of the simulator

At 3b90244, from seed 100,000 on, with no failure. Seeds from 0 on had passed at
618b7fb, and from 1,000,000 on at df4467b, in the same numbers.

| Branch | The log, 100,000 seeds | With shards, 100,000 | Forced recovery, 20,000 |
|---|---|---|---|
| A reconfiguration finds a later leader | 59 | 54 | 13 |
| A candidate is refused for its membership | 122 | 84 | 37 |
| A stream leaves the leader's buffer | 407 | 110 | 102 |
| The reserve file is released | 1,507 | 959 | 353 |
| The journal is full | 2,775 | 0 | 722 |
| A copied segment is adopted | 8,438 | 1,938 | 4,638 |
| A copy has diverged | 0 | 0 | 13,381 |
| A slot move is refused | 0 | 23,173 | 0 |
| A primary inherits a freeze | 0 | 27,904 | 0 |
| A member moves | 15,959 | 18,419 | 3,796 |
| A log is truncated | 42,055 | 43,702 | 8,085 |
| An election is won | 715,596 | 718,750 | 154,830 |

The seeds reached 52 of the 70 named points in `src/`, not counting deliberate bugs. The other 18:

| Points | Covered by |
|---|---|
| Ten steps of writing, copying and loading snapshots, `log_trimmed`, `obsolete_file_deleted`, `controller_before_planned_change`, `log_slow_disk` | Tests on real processes that crash or slow a node there. The simulator replaces most of that code. |
| `log_witness_objected` | One scenario test. Random faults never revive an old membership. |
| `server_token_replayed` | No test names it. The recorder's resent tokens exercise the behavior. |
| `segment_replacement_written` | A test on real processes that crashes a node there, added after this count |
| `shard_primary_diverged` | Unit tests of the replica and of the controller. No test makes a real primary diverge. |

## Second check: all features at once

**Problem.** After 9d4fcc2, reads, leases, membership, time, users, resharding, backups, the executor and the
disk path all changed. Each change had its own fault tests, and few tests used two of them together.

`tests/fault/test_mixed_faults.py` was written from the manual, without reading `src/`. In each round one
node's wall clock stops or is off by 3 s or an hour, its elapsed time may jump, and a resharding and a snapshot
begin. Meanwhile a log node reboots with an intact, old or empty disk while a site is dark; or the sites fail in
turn; or three nodes pause and crash; or the node is suspended with its clock stopped. Some seeds also replace
nodes, or move copies between workers.

| Promise | Check |
|---|---|
| Linearizability, durability, tokens, monotonic replica reads | The recorded history, and the game workload with its audit |
| A large command is atomic and applies once | The rollover history, which follows its slot through the reshardings |
| A slow script applies once, or is undone whole | Two counters with exactly known values |
| One clock moves no deadline and expires no token | Locks to within 2 ms, 30-minute sessions to within 1 s, resent tokens |
| Memory churn changes no value | Every byte of the 10% that survive. The test does not assert that defragmentation ran. |
| A change of a user holds at once on every node | `AUTH` on a random node after each change |
| No copy diverges | No node logs a rebuild |
| A running backup has no gap, and restores exactly | The sessions, counters, churned values, rollover state and audit on a restored cluster; one more restore for each round, to a time when a clock was wrong |

With `bug_trust_own_wall_clock` the test fails with "lock78 exists 2126 ms too long". Seven short tests change
data, tokens or users, and expect the new checks to fail.

| Runs | Operations checked | Faults, besides those of clocks | Violations |
|---|---|---|---|
| 6 at 6d7b24d | 3,169,936 | 114 | 3 archive gaps |
| 17 with the fix below, just before a26479f: every seed | 10,922,119 | 344 | 0 |
| 5 at 585c525 | 2,886,398 | 96 | 0 |
| 4 at 1dcc468 | 2,350,135 | 74 | 0 |
| Random faults with lease reads, seed 100, beside the 17 | 957,826 | 92 | 0 |

### Bug: removing a shard could leave a gap in a healthy archive

Three of the first six runs ended with times that could not be restored, 0.1 s to 4.5 s just before a shard
was removed. `backup status` reported each gap, and no restore was wrong. The test archives every 100 ms; the
gap grows with that interval, which is 5 s by default.

The archiver reads only up to a member's commit LSN, and calls a time complete once it has read everything that
two members held then. Members learn of a commit from the leader's next message. If a removed shard's primary
stops between an append and that message, no later leader sends it. The backup model missed this because it
replicated every log before a removal, and the test on real processes removes an idle shard. It is rare even under
load: 14 removals under a light load without faults showed no gap.

| Option | Verdict |
|---|---|
| Take the commit LSN as the end of a removed shard's log | Unsafe: it is a hint, and may be older after a restart |
| Stop the primary only after it has reported its last commit | A crash at that moment leaves the same gap |
| Archive the whole log of the member with the highest position among two sites | Chosen. It has every commit, as in an election. The shard had already committed the departure of its slots, so an uncommitted entry after that changes no key. |

The model now leaves a removed shard's log as it is, and catches `bug_wait_for_commits_of_removed_shard`. With
that bug enabled, seed 101 shows the gap on real processes again.

### The known faults, with other inputs

Each fault that was fixed since 9d4fcc2 in these areas has a test, and none returned with the inputs below. The
advice for ioredis, Lettuce and redis-rs, hash templates, expiring S3 tokens, a plaintext port beyond loopback and
the firing of alerts were not tried again. The advice for Lettuce and redis-rs has no test.

| Area | Input |
|---|---|
| Stopped clock | `HGETALL`, `DBSIZE`, a slow script, a large read and a write without effect on the suspended primary |
| Wrong wall clock | A node starts 400 days ahead and becomes primary, with a resharding or a dark site; `XAUTOCLAIM`, `RESTORE` |
| Expiry on an isolated replica | 16 commands, among them `DUMPSCAN`, `SORT_RO GET` and `CLUSTER GETKEYSINSLOT` |
| Users, TLS | Rules added from three sites; a disabled user on a restarted, isolated node; an expired certificate for clients |
| Resharding | `FLUSHDB ASYNC` and `FUNCTION DELETE` between 1 and 5 shards; a crash, handover or clock jump between two flushes |
| Backup | Single runs between reshardings; a clock a day behind; S3 replies 408, 502 and 504; a deleted shard directory; a hash field of nearly 64 MiB |
| Lost commits | Site a down and log-c1 reverted. The writes were quarantined and reported. |
| Scripts, cursors, the example | Eight changes of shared Lua state; three more scans through Lua numbers; six invalid rewards |
| RDB | Streams and lists at 26 sizes around the length boundaries, to and from Valkey |
| Slow commands | 17 commands on 2 to 3 million elements or expired keys, six slow scripts, 40 large reads at once and an export: no election, and no other shard waited for more than 80 ms |

### Caveats that a single fault can reach

| Caveat | Fault | Result |
|---|---|---|
| Revocation takes up to 10 s on a node that is cut off | A partition | A deleted user keeps reading from that replica |
| `KEELKV AUTH` takes the last known password | A restart while cut off | A disabled user was accepted, for diagnosis only |
| A failover ends a move's wait for readers | A crash during a resharding | `KEYS`, `SCAN` or `DBSIZE` over all shards can miss or repeat keys without an error. [Fixed](keyless-commands.md#readers-across-a-failover). |
| A copy applies every committed write | A node is unreachable while its shards grow | It can exceed `max_memory`. [Fixed](returning-copies.md). |
| Trims wait for a backup for 60 s | The archive is unreachable for longer | A reported gap |
| `DBSIZE` counts a key until it is deleted | A partition | The isolated replica counted two expired keys, as did `CLUSTER COUNTKEYSINSLOT` |
| Stock clients resend | A crash | A write without a token applies twice |

### Decisions on those caveats

**Revocation on a node that is cut off: fixed.** No message reaches that node, so only its lease can end its service. The fault was
that `ACL DELUSER` reported success after 3 s while the lease still ran. A change of users now waits for the leases of the nodes that have
not applied it, so it takes 11 s while one is unreachable. It still applies at once on all other nodes. Confirming every replica read across
sites would avoid that wait, and remove the reason to read from a replica. The test used to sleep for a lease after the reply, and now does not.

**`KEELKV AUTH` with the last known password: no design can fix it.** A node that is cut off sees the same messages whether the other two
sites have disabled a user or have been destroyed. In the second case the operator must get in to diagnose and recover, so in the first
the same credential is accepted. A separate recovery secret has the same problem when it is rotated. What can be limited is limited: such a
connection reaches no data, and is checked again as soon as the node has the current users.

**The archive is unreachable for more than 60 s: fixed.** The archiver renewed its trim hold only after a round that reached the archive.
That protected the log nodes' disks a second time, since they ignore holds when space is low. A separate thread now renews the hold, also
while a round hangs. Two limits remain. A finite disk must eventually choose between a gap and refusing writes. And a log node cannot
tell a silent archiver from one that was removed, so it trims after 60 s; a second archiver on another machine covers that.

**`DBSIZE` on an isolated replica: fixed.** `DBSIZE` and `CLUSTER COUNTKEYSINSLOT` now follow the rule of every other replica read. If a deadline
may have passed that the logged watermark has not reached, they wait for the log and then refuse. A replica does not delete, so it sweeps without
deleting to learn its earliest deadline. Without any fault, the primary and its replicas still count a key until the sweep deletes it, as Valkey does.
An exact count would visit every key that has a deadline, or [add an index to every session refresh](expiry.md#keys).

**Stock clients resend: fixed for other sites, and no design can fix the rest.** A client of a site address keeps its connection through a failure elsewhere, so it
[has nothing to resend](forwarding.md). If its own node crashes, a resent `INCR` on a new connection has the same bytes as a second, intended one. No server can tell
them apart without an identifier from the client, which is what a token is.

### Review of the test edits since 9d4fcc2

| Edit | Verdict |
|---|---|
| `TargetGetsConcurrentWritesAndShowsNothingEarly` counts the target's keys before the freeze | As strict. It first waits until the target holds data, and during the freeze the count must now wait. |
| `IdleShardsSendFewMessages` allows 44 messages per node pair and second instead of 40 | Looser by exactly the new clock samples. The bound per shard is unchanged. |
| `LeaseTest` moved to its own file | Stricter. All four cases remain, the quorum case in rounds instead of times, and four are new. |
| The acceptor tests supply evidence of a lapsed lease | As strict: each refusal still rests on the acceptor's own clock |
| Expected epochs 3 and 4 instead of 1 and 3 | As strict. They are still exact, the outage bound is unchanged, and the first also requires a single leader. |
| `storage_crash_test` orders appends by the storage's own sequence | As strict within a log. It no longer demands the order of calls across logs, which large entries give up by design. |
| `bug_trust_rebooted_member` runs with dark sites and without commit evidence | As strict for the quorum rule. Seed 6 exposes it, and is among the 40 that must pass without it. |
| `LeaderStepsDownWhenDisksAreFull` stalls the disks instead | As strict, with the same 6 s. Full disks must now cause no election, which `full_disk_test.cc` checks. |
| `test_random_faults` renames "lease" to "confirmed" | **Weaker:** lease reads lost their random faults on real processes. A soak test with the same four soak seeds restores them. |
| `planner_test` drops "changed concurrently" | That request no longer exists. `test_cluster_wide_state.py` and the control simulation cover its replacement. |
| `archive_test` | Stricter: exact ranges and both edges of a gap. The published S3 signature example went with the signer; the fake S3 server and SeaweedFS verify signatures. |
| `test_upgrade` restarts the whole cluster | **Weaker, as is the promise:** mixed versions are refused, so nothing tests a rolling upgrade. [rolling-upgrades.md](rolling-upgrades.md) supersedes this. |
| `CopyRecoversWhenItsSnapshotVanishes` is a scenario instead of one seed | Stricter: it asserts that it reaches the case |
| The simulator's workloads | Stricter overall: three more faults, and checked deadlines. Eight of 12 keys keep a whole history instead of ten, and the record workload stops writing when space is exhausted, as a shard does. |
| The balancing policy's inputs, the histogram's buckets, port placement, the map's format version | They follow the new designs, and are as exact. A peer at 95% load may now receive sockets if its cycle is short. |

## Third check: site addresses, compression and upgrades

**Problem.** After bce800a came forwarding, early replies, compression, budgets, client-side caching, the migration state and rolling upgrades.
The recorder accepts any definite refusal, so it cannot see a broken promise of "no error", and its pipelines have at most four requests for one key.

A model that had written none of that code wrote `tests/history/session_clients.py` from the manual, and read `src/` only afterwards.

| Client | Check |
|---|---|
| `PipelineClient` | It is the only writer of its keys, and sends up to 30 requests at once through a random site or direct address: transactions, `WATCH`, scripts, tokens, `BLPOP`, a large `ZUNIONSTORE` and `READONLY` reads. Each reply has one right value. It also counts every error by its text. |
| `CacheClient` | Twelve caches, in every view and three tracking modes, read a key while it is written. Each stale one must be invalidated before the next write, which would otherwise hide a lost message. |

One run gave only site a clients, and applied 27 single faults to site b in turn, expecting no error. That found the first two bugs.

### Bug: a failed route between two sites stopped a site's clients

With only the route between sites a and b cut, the primary in b keeps its quorum with c. No failover follows, and a's clients got `UNCERTAIN` and then `CLUSTERDOWN`
until the route returned. The random faults had always cut single routes, but they accept refusals, and the test that forbids errors failed whole sites and nodes.

| Option | Verdict |
|---|---|
| Redirect a's clients to the copy in c | Nodes that cannot hear each other would have to agree on the view, and the requests in flight would still fail |
| Hand every shard to c | One site would lead everything, and the controller may be on either side of the cut |
| Pass the link's frames through a data node in c | Chosen. It is one more change of stream, which the fences already make safe. |

The proxy alone was not enough. The copy in a sees the lease on one member only, so it knew of no live primary to connect to. A gateway now also tries the last elected node.
A wrong guess came first: that the copy's feed stayed too long on its own member. With a rule that leaves a member whose lease has ended, the one delayed request took 0.95 to 1.50 s in 11 cuts,
and without it 1.03 to 1.43 s, on a busy machine. The rule was dropped.

Requests to the controller, such as `ACL SETUSER`, at first had no proxy and failed after 10 s. A node now names a target in a request that it sends to a data node of the third site.
Letting any node pass a request to the controller would have needed no new field, but the confirmations of a change of users would still have been cut off, and each change would have waited 11 s for a lease.
That first fix covered only requests. A cut during the freeze of a slot move still left those slots down for all sites, so the messages of moves and of Pub/Sub now take the same path.
Pub/Sub messages got sequence numbers, because a direct one could overtake a proxied one when the route returns.

### Bug: a stopped clock in another site gave errors

A primary whose elapsed-time clock has stopped refuses each request with a token or a deadline, until it is replaced about 300 ms later. Gateways passed that on, in nine of nine stops.
The tests of stopped clocks used direct clients, for which the refusal is right. Letting the request wait would have had no bound, because that primary's timeouts stand still too.
It now closes the stream and logs no further fence, so the gateway's clock bounds the wait. Six of six stops then gave no error.

### Bug: a new log was reported before it was synced

During a live migration with resharding, two log nodes rebooted just after two shards were created, and the third lost its disk. One had reported the logs without having synced them, so it
counted as a second lost disk, and the shards stayed without a primary. No write was lost. The window is one sync long, and the simulator's fault runs create their logs before the first fault.
A log node now answers the creator only after the sync.

### Bug: one clock extended a lifetime while the log had no quorum

The repetition after those fixes showed a hash field at least 60 ms after its deadline. One log node's wall clock was an hour ahead, and the other two were down for over a second.
The primary then had two clocks, and took the later one. The write committed when the others returned, with that deadline. A directed test got a `TTL` of 3,630 s for `EX 30`.

The rule for two clocks exists for a quorum on two machines. Without a quorum it gains nothing, since the write must wait for another member anyway, and that member brings a third clock.
The request now waits for it. The unit test had asserted the faulty case, and a history shows it only if the primary keeps its term through the outage and the key is not overwritten first.

### Runs

| Runs | Operations checked | Faults, besides those of clocks | Wrong answers |
|---|---|---|---|
| Before and between the fixes: mixed faults with site clients, backups and restores; the new clients with default and random thresholds; member moves; the memory and disk limits; mixed releases and finalization under faults | 6,143,968 | 807 | 0 |
| Nine virtual machines, through site addresses, with the route and creation fixes | 10,633,433 | Real power losses: 5 of a site, 3 of a log node beside a dark site, 5 of all servers | 0 |
| With the first three fixes | 3,483,116 | 444 | 1, the lifetime |
| With all four, including the seed that had failed | 1,145,131 | 58 | 0 |

Four results were caused by the tests themselves.

- An old node could not load a snapshot of the instrumented build, whose eager compression ignores the cluster version. The release build has no such path.
- With random thresholds, a `ZUNIONSTORE` of 3,000 members took 1.6 s, and the load of `test_mixed_faults.py` did not get through its start. Backups were therefore checked with default thresholds only.
- A power loss closes no connection, so the new clients reported missing replies until they used TCP keepalive.
- Without a delay between the virtual machines' sites, hardly any reply was early. A second run with a round trip of 16 ms had about 70,000 in its first five seconds.

### Test edits

| Edit | Reason |
|---|---|
| `DarkSiteFaults` has a new fault, `bypass_member` | The later answer to a creation shifted every seed, and none of 1,000 exposed `bug_trust_restarted_tie_breaker` any more. Three such bugs had needed several hundred seeds each. From four starting points they now need 1 to 253. The limit and the oracle are unchanged, and 3,200 runs without a bug pass. |
| `TwoClocksExpireByTheEarlierAndSetDeadlinesByTheLater` adds a member on the primary's machine | Its assertions are unchanged, and now describe a quorum on two machines. A new test has the former setup. |

## Fourth check: overload, large values and shared links

**Problem.** After b709372 came load shedding, draining at shutdown, shared links, deferred commit reports, parallel snapshot reads and a lower
size from which an entry bypasses the journal. A model that had written none of it compared the manual with the tests, and found these gaps.

| Gap | Now |
|---|---|
| No recorded value exceeded 2 KB, so no history contained an entry that bypasses the journal | The register type `large_string` has 40 to 262 KB, and every byte is compared. |
| Load shedding was tested only without faults | `OverloadClient` sends bursts of 7,680 slow scripts through any address. Each increments its own field, so a refused, lost or repeated write is visible. |
| Nothing fuzzed the storage's recovery, the control messages, the manifest, token values or slot maps | `storage_fuzzer`, `schema_fuzzer` and `resp_fuzzer` do. |

### Bug: stalled clients disconnected a forwarded pipeline

With 40 monitors that did not read, a client of a site address lost its connection during a pipeline of 1.5 MB. That was a test's workload until
the commit that changed the accounting of monitors replaced it, and [the review of test edits](test-review.md#the-edits-after-b709372) restored it.
Stalled readers had the same effect on a pipeline of writes. Their test had missed that, because its writer sends one small request at a time to a direct address.

| Cause | Fix | Result with the fixes so far |
|---|---|---|
| Unsent messages could fill the budget up to the margin of replies | They have the smallest margin | The monitor test failed in 3 of 3 runs. |
| A direct pipeline waits in its socket, but a forwarded one waits in the primary's input, where over 1 MiB counted as one large request. Messages were also counted only when their buffer had doubled. | The gateway's window does not count as a large request, and messages are counted as they grow | The monitor test passed. The stalled readers failed in 2 of 4 runs. |
| Stalled clients keep their memory for 100 ms or more, and meanwhile exceed every margin | Requests can always use 2% of `max_memory` | 16 of 16 runs passed. |

A wrong guess preceded the last fix: that the excess came only from disconnected sessions that had not been destroyed yet. Without their growth, 1 of 8 runs
still failed. A small node can still disconnect site clients while stalled ones hold its memory, if their pipelines together exceed that share.

### Deliberate bugs that were rarely reached

The first exposing seed moves with every change of the code, and one search took over 180 s. The two runs of the slot checker on real processes
could miss their bugs altogether. Each bug needs a sequence that independent draws seldom produce, so the workloads now also generate that sequence.
The oracles and the limits are unchanged.

| Bug | Added to the workload | Seeds needed, from six starting points |
|---|---|---|
| `bug_skip_merge_of_copy` | A group of keys ends with a copy of a changed value, because any later write hides the bug | 3 to 43 |
| `bug_keep_expired_data_in_fork` | A block restores a hash with expired fields, and then uses it | 1 to 17, from 8 to 42 |
| `bug_read_version_before_group` | A block reads the keys that it does not write, and a write that has overtaken another is followed by reads | 3 to 67. Three searches had found nothing in 75 s. |
| `bug_hide_without_watermark` | A primary crashes just after it has hidden expired fields, and all wall clocks go back by 1 s | 1 to 6 |

On real processes the third bug also needs a result that takes several commits, which threshold seed 18224 provides. It showed in 5 of 8 runs of 3 s,
and in 1 of 8 with only that seed, only the reading blocks, or neither.

### Bug: two rolled-back disks revived an old membership

In seed 6830044, two members had moved, and then all three original nodes came back with disks from before the moves. A restarted data node elected itself on them and lost
1,900 records. These runs disable the evidence of later commits, which is a second defense. Witnesses were asked only if a member was visibly damaged, because
[the design](log-protocol.md) had excluded two invisible rollbacks. One seed in 70,000 reached it. Every election by all three members now asks them.
The cost is that after a power loss everywhere, all log nodes of two sites must run, or the operator forces the recovery.

### Bug: an epoch was used twice after a machine was reverted

A candidate skips epochs while a member is missing, but it did not count a member that was connected and had not reported. In seed 7715693, one of 45,600, that member had followed
another leader's epoch 5. It took both for the same, and dropped the committed records that it should have quarantined. A member without a report now counts as missing, and
two histories share an epoch only if it starts at the same LSN.

### Bug: a jump of the clock failed large commands

When one machine's elapsed time jumped by an hour, its running large commands got the error of `large-command-timeout`. Only the long mixed runs combine the two often enough.
One interval between checks now counts as a minute at most.

### Runs on virtual machines

Six server machines ran two clusters: the release build with 1 GB of data, and the instrumented build, which compressed every value while it was resharded constantly.
Three more machines ran the recorder, the pipeline, cache and overload clients, the game workload and audited values of 64 to 256 KiB, through all four kinds of address.
By the counter of the AIO event descriptor, about two thirds of the journal writes used AIO and the rest the threads. A loading data node had up to 46 connections to the log nodes' second ports.
About half of the restarts kept the restart proof, so the log node itself verified its disk against what it had acknowledged. These power losses keep completed `O_DIRECT` writes,
so only the simulator can show a missing sync after one.

| Run | b8f6f88 | 3ebaa68 | f8b9dc4 |
|---|---|---|---|
| Power losses of a node, a site and all servers; wiped disks | 6, 5 and 7; 7 | | 1, 1 and 2; 1 |
| Operations in the checks that passed; shed requests among them | 58,554,639; 1,677,344 | | 5,410,785; 119,479 |
| Lost writes or wrong values in those runs | 0 | | 0 |
| Long fault tests with site clients: runs, operations, failures | 214, 117,430,151, 17 | 94, 57,340,655, 3 | 85, 51,582,847, 0 |
| Simulator seeds; violations | 448,650; 7 | 265,200; 1 | 224,393; 1 |
| Spin searches | All 68 pass | | |

The seeds of f8b9dc4 were 78,864 of the log, 43,176 of shards, 34,800 with an unreachable site, 15,288 of early replies, 14,688 of forks, 13,488 of the controller,
12,888 of forwarding, 3,888 of resharding, 3,600 of tolerated faults, 2,400 of commands and 1,313 of the slot checker. Thirteen fuzzers ran for 200 s each at dc13c95 without a finding.
The failures of the long tests were the clock jump above and [errors of the tests](test-review.md#edits-after-failures-of-the-fourth-check).

These findings were not fixed at f8b9dc4. The first two have been [fixed](expiry.md) since, but a fork still cannot raise the watermark.

| Finding | What is known |
|---|---|
| A replica's script sees one key deleted by expiry, and a field of another key with the same deadline | Seed 5245005 of `ForwardingFaults.KeysOfOneSlotAreLinearizable` at b8f6f88. A command's deletion does not raise the watermark. |
| A block that copies a changed value twice is refused forever | Seeds 8210030 and 8245008 of the slot checker at b8f6f88, and probably 28250003 at f8b9dc4. Each undone attempt adds the layers for which its fork waits. |
| 22 of 48 batches of seeds with reservations did not finish | Their seeds are not counted above. Seed 8620045 hangs because `wait_for_reservations()` never checks for cancellation. |
| A member stays out of its shard, which continues on two | Seed 16655516 of `UnreachableSiteFaults.ReleasedRecordsCommit` at 3ebaa68. It has promised a failed candidate a higher epoch, and knows of a failed move. Skipping epochs more often may have made this likelier. |
| A node of the instrumented cluster reached `max_clients`, and one request had no reply for 50 s | Eight checks failed so, and none on the release build. Copies stayed loading for minutes, and thousands of closed connections remained. The guess is that the wait for a replay on another thread restarts with each replay. |
| The six minute-long overload tests fail on eight cores, and the sustained load does not finish in 700 s | Their servers get two of those cores. Connections were lost, loads stalled, and recovery took over 1 s. |
| `test_concurrent_copies_reserve_their_eventual_cost_on_every_node` refuses all three copies in 1 of 30 runs | The cause is unknown. |
| `test_commands_that_are_allowed_at_the_limit_expand_a_bounded_size` failed once, after f8b9dc4, on a busy machine | The other writer got `OOM`. The guess is that recompression fell behind the expansions. |

## Fifth check: release 0.5

Three model testers who had not written the code used checkers of their own, on one busy machine. A model reviewer read the latest commits, and a part of the other changes since release 0.4.0.

| Tester | Subject | While the fixes landed | Repeated at 3f148e11, after the last fix |
|---|---|---|---|
| First | Pairs of transactions, local reads, routers, slot moves, restores, upgrades and TLS | 9.3 M operations, 2,558 faults, 161 restores and 240 repairs | 800,600 operations, 199 faults, no violation |
| Second | Stored replies of pops, packed hashes, local reads and forced recovery | 2.8 M operations, 1,804 faults and 51 restores | 367,918 operations, 173 faults, no violation |
| Third | The package and the operators' manual, with TLS and one network namespace for each host; the upgrade from 0.4.0 and its rollback under load | Every procedure | Passed |

| Find | State |
|---|---|
| A write succeeded beside a read that got `LOADING` while a restore unlocked, so redis-py applied it twice | Fixed |
| Two sequences of key repairs deleted a token, so a resend applied twice | Fixed |
| [A pop lost its element in two failovers](pop-in-two-failovers.md) | Fixed for endpoints and routers |
| [A pipeline never ended through a router](router-pipeline-deadlock.md) | Fixed |
| [The user `default` could not be revoked](revoking-the-default-user.md); an environment variable overrode its option; `init` and an old backup obstructed a new cluster | Fixed |
| [Pops cannot drain full log disks](pops-on-full-log-disks.md) | Open, and left out of the repeated check |
| Audit lines do not name a router's machine | Open |

The simulator passed 20,000 new seeds of the log's faults and reverts, and 400 of endpoints and routers, at bdf16280.

**Not covered:** automatic moves during a resharding, live migration under faults, the promised reply times, a real systemd, and Grafana itself. The first checker found only two of four deliberate bugs of local reads, because 4% of its operations were local.
