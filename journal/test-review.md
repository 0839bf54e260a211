# Review of the tests that changed after 0.2.0

A test that is edited by the author of a change can lose the assertion that the change would fail. Every edit of a file that was in `tests/` or
`spec/` at bce800a was therefore read separately, up to 236db93, together with four edits of new tests that followed a failure. The verdicts are model-labelled.

## Tests of 0.2.0

Files that only gained tests, or followed a renamed function or type, are not listed.

| Edit | Verdict | Reason or action |
|---|---|---|
| `test_upgrade.py` replaced the restart of the whole cluster with a rolling upgrade | Weaker | Nothing refilled a log node from the old files, or resharded, before the finalization. The old test is back. |
| `test_upgrade.py` no longer expects a node of the previous release to be refused at once | Stricter | The refusal is now checked after the finalization, for a connection and for a data directory. |
| `test_demo_is_idempotent` moved to a site address | Weaker | It now runs on a direct address too. |
| `test_memory.py` allows 16 more bytes per token | Weaker, by design | [Tokens name their keys](key-repair.md). Only the upper bounds had moved. The lower one now has too, so the range is as narrow as before. |
| `resharding_test.cc` accepts a refused count or scan | Stricter on results, weaker on refusals, by design | The documented refusal replaces a wrong total, and a new steady reader finds such totals. A single count without faults must still succeed. |
| `CorePinnerTest` calls `configure_new_thread` | Weaker, by design | A default affinity made `pthread_create` fail after a change of the cpuset. A plain thread, such as a segment download, now inherits the pinned core until the confiner's next period. `ThreadConfinerTest` requires that it leaves. |
| `test_work_limits.py` exempts `CLUSTERSCAN` and `RESTORE-ASKING` | As strict | Both are new. Their time on the worker is not measured. |
| The differential test exempts `CLUSTERSCAN`, `TOKENDEL` and `TOKENSCAN` | As strict | They are new, and seed 10 is unchanged. |
| `test_cluster_wide_state.py` no longer sleeps after `ACL DELUSER` | Stricter | The revocation must hold when the reply arrives. |
| `test_wall_clocks.py` adds `DBSIZE` and `COUNTKEYSINSLOT` | Stricter | |
| `test_live_migration.py` uses crash points and ACL rules instead of editing the import's keys, and sets no script timeout | As strict | Those keys and scripts are gone. Each scenario keeps its final comparison. |
| The asynchronous journal is forced by an injection point instead of a setting | As strict | Two concurrent syncs are the default. |
| node-redis gets `pingInterval` | As strict | It is a documented setting, and the runs with defaults lack it. |
| `is_process_running` counts a zombie with live threads as running | Stricter | |
| The Spin run `EARLY_VOTE` became `OFFER_WITH_REBOOT` | Stricter | It is the same configuration with optional offers. |
| The models let an acceptor do more: `OVERRULES`, and expiry on two other machines | Stricter | The same assertions must hold for more behaviors. |
| `election_test.cc` expects a failed move to be dropped | Stricter | The old expectation stays for a cluster that is not finalized. |
| `fork_test.cc` asks `is_layered` instead of `Fork::is_cheap` | As strict | It observes the merge directly. |
| `BalancingPolicyTest` gives delays instead of cycle times | Stricter | Each case stays, and three are new. |
| Tests of moving copies, append pacing, input batching and io_uring are deleted | As strict | Each left in the commit that removed its mechanism. Seeds 112 to 115 of the mixed faults still run. |
| Simulated nodes use the newest cluster version | Weaker for mixed clusters | The rules of an unfinalized cluster are left to unit tests, one scenario and `test_upgrade.py`. This is open. |

## New tests that were edited after a failure

| Edit | Verdict | Reason or action |
|---|---|---|
| The slot checker lets an operation have an earlier time than its predecessor | Weaker than intended | See below. It is corrected. |
| The runs with deliberate bugs use threshold seed 20 instead of 1 | Stricter | The failure was a missed bug, not a wrong result: seed 1 hardly forks. It stays in the long runs. |
| The rolling upgrade accepts a request that met a closing connection | Weaker than its first version, which was wrong | The recorder keeps sending to a process that exits. Each such request is checked as refused, so a visible effect fails the test. So do an `UNCERTAIN` and an unknown write of the game. An effect that is overwritten before any read stays unseen. |

The [relaxed time model](random-thresholds.md) contradicts no promise. A key is hidden from every request that is sent after its deadline, and stays gone,
but a request that was sent earlier may see it, wherever it is ordered.

Its implementation allowed more. It compared an operation's replies at its own time and at the earlier time of the order, and then kept the *effect*
of the earlier time. `SADD key b`, sent after the deadline of `key`, returns 1 at both. The checker thus accepted a history in which `b` joined the expired
set and vanished with it, which is the loss of an acknowledged write. It now also requires the same live data after both executions.
`WriteAfterADeadlineDoesNotExpireWithTheOldValue` fails without that. Seeds 0 to 749 pass the stricter checker, so they had hidden no such loss.

## The edits of aef1e15 and 1c9babb

These two commits came after the first review, or resulted from it. A model that wrote neither of them read them.

| Edit | Verdict | Reason or action |
|---|---|---|
| The slot checker compares the live data after a late write | Stricter | Both comparisons of the replies remain, and the digests are a further condition. The deletions before each digest are rolled back, so the order continues from the same state as before. The five unit tests of the checker pass. |
| `test_expiry_does_not_leak` repeats a setup that was too slow | Stricter | That case was a skip, and now fails after 60 s. Only the clock decides on a repetition, before any probe is sent, so no leak is retried. The probes and the assertion are unchanged. |
| A standalone source has a replication backlog of 10 MB | As strict | That is Valkey's default, as `CONFIG GET` confirms, so only Redis sources change. The test of a lost backlog sets its own size of 16 KiB. |
| The branches on `HAS_CURRENT_PEERS`, when it is true | As strict | Each sends the former commands and makes the former assertions. The variable `CI` forces this case. |
| The same branches when it is false | Stricter, with the exception below | They compare less than with Valkey, but those tests used to be skipped. [testing.md](../docs/contributors/testing.md#third-party-servers-and-clients) lists the gaps. |
| `read_stream` omits a group's `entries-read` without current peers | Weaker | Redis 7.0 only fails to replicate that field. The import of its RDB file had never been skipped, and lost the comparison too. Now only the migration tests omit the field. |

## The remaining edits, up to 45e78bd

A model that wrote none of these edits read them, and ran nothing. Files that only gained tests are not listed.

| Edit | Verdict | Reason or action |
|---|---|---|
| The simulated control node waits for a user lease of 400 ms | Weaker in effect | The value is right, since the simulated workers already had that lease. But a reply now waits 450 ms for a missing node, and the unchanged `check_data_access` allows a revoked user one more lease after the reply. The check now requires that a revocation holds from its reply on, unless a monotonic clock had a fault, and finds `bug_acknowledge_edit_within_user_lease`. |
| `test_budgets.py` copies hashes of 28,000 fields instead of 26,000 | As strict | It requires an `OOM`, but all three copies could rightly fit. The assertions, including the peak memory, are unchanged. The failed run [had other possible causes](remote-reservations.md#results). |
| `DarkSiteFaults` gains `bypass_member` | Stricter | The oracle, the bug list and the limit of 1,000 seeds are unchanged, and a disk is still lost only while all members vote. The tests that must pass get the fault too. Each seed has a new schedule, and each other fault has an eighth of the draws instead of a seventh. |
| `TwoClocksExpireByTheEarlierAndSetDeadlinesByTheLater` adds a member on the local machine | As strict | There are still two clocks and the same assertions. The old setup had no quorum and expected the bug. A new test requires an unknown time there. |
| `read_stream` compares `entries-read` again | Stricter | Only the migration tests omit it, and only without current peers. The new name-value pairs let their filter remove just that value. |
| `test_estimate_and_patterns_agree_with_the_memory_of_a_cluster` waits until `used_memory` is stable | As strict | The estimate is still within 25% of `used_memory`, which was read before the compression had finished. |
| The same test compares the patterns with `compressed_bytes` within 20%, instead of `used_memory` within 25% | As strict for the keys, weaker for the total | The range is narrower, and its reference is the memory of the keys. It now accepts about 64% to 96% of `used_memory`, instead of 75% to 125%. The manual now says what the patterns omit. |
| `swap_elements_during_compression` waits 2 minutes instead of 1 | As strict | Small values must now be idle for longer. The run with `bug_compress_changed_key` must still return the wrong element, so the race is still reached. |
| The compressing runs of `HistoryTest` use their own seeds again | Stricter | They had repeated the other runs' seeds, and so missed the bug that seed 18 exposes. |
| cba134a restores the restart of a whole cluster, the demo on a direct address and the range of a token's size | Stricter | These are the three actions of the first table. |
| `ScriptedLink` and `asks_for_much_memory` move to `tests/support`, and `TestConnection` skips empty requests | As strict | No assertion changed. The parser now outlives the arguments that it owns. |
| `test_only_undone_writes_apply_again_with_their_tokens` checks the output of the repair last | As strict | Only the order of the assertions changed. |
| The load generator reloads its slot map after a redirect | Weaker for the rolling upgrade | No test file changed, but the workload of `test_upgrade.py` did, after a failure. A client that follows `MOVED` one slot at a time can still [get a write of unknown outcome](rolling-upgrades.md#what-was-checked) when a node exits. The recorder still sends to exiting nodes, and checks that they execute no unanswered request. |

## A Prepare that overrules a promise

Since 236db93, an acceptor skips its membership check if it has promised nothing after `Prepare::elected_epoch`. The check exists so that no
candidate counts an incarnation that a won election W has replaced. These attempts to construct a loss failed:

| Attempt | Why it fails |
|---|---|
| A promiser of W is overruled | Its promise is at least W, so the named epoch E is too. E's quorum met W's, so by induction E has W's members or later ones, and so has the candidate. |
| W wins only after E, with old promises | One of W's promisers later promised E, and refused it unless it knew W's members. |
| The candidate names E without E's members | Both come from the same reports, in `MemberTracker::update_membership`. A leader only merges later members into them. |
| An overruled predecessor votes for a second successor | The first move lacks a quorum for good, as in the second row. |

`member_moves.pml` with three epochs, two moves and a rollback has no error in 2,935,982 states. Without the condition on the promised epoch, or without
the one on the members, Spin finds a lost commit within 7,000 states, so the model does exercise the rule. Seeds 500,000 to 501,499 pass in each of
the simulator's tests of log faults, dark sites and reverted commits.

## The edits after b709372

A model that wrote none of these edits read each one. The commits that only rename identifiers or complete comments were compared token by token,
and change no value or assertion.

| Edit | Verdict | Reason or action |
|---|---|---|
| `test_monitors_that_do_not_read_stay_within_max_memory` has 200 monitors and 3 pipelines instead of 40 and 20 | **Weaker, and it hid a bug** | The first case is back. It [failed every time](independent-check.md#bug-stalled-clients-disconnected-a-forwarded-pipeline). |
| The slot checker accepts three kinds of `OOM` as refusals | Weaker | Only the runs with reservations need that, but a false `OOM` passed in all runs. The others reject it again. |
| The overload test has new loads, and no case without pipelining | Stricter | It now requires that twice the capacity was offered, that every error is `CLUSTERDOWN`, and two recoveries. The removed case had at most 2,000 requests in flight. |
| It offers 2.5 times the capacity instead of 3 | Less load, with the same assertions | The test still requires twice the larger of the measured and the served rate. |
| The rolling upgrade accepts a lost connection only from a stopping node of 0.2.0 | Stricter | A rolling restart of this release must leave no write unknown, also for a client that follows `MOVED` slot by slot. |
| The recorder does not reuse a connection that its peer has closed | As strict | No server can answer such a request. One that is sent before the close still counts. |
| `SlownessThatFollowsThePrimaryMovesItEverLessOften` is deleted | Stricter | The simulator's replacement allows one handover and its reversal, where it allowed four. |
| A transaction with a connection command is no longer refused on a site address | Stricter | Its replies are compared exactly, on both kinds of address. |
| `schema_test.cc` compares members instead of bytes | Stricter | Its two rejections moved to `protobuf_conversion_test.cc`. The check of a type's field count left with the mechanism. |
| A third of the simulator's seeds start before the finalization | Stricter for mixed clusters | This closes the open row above. Runs with gateways or early replies keep the newest version. |
| `SmallValueMustBeIdleForLonger`, the test of polling under load, and `OneLargeRecordMakesASmallerEntryLarge` are replaced or deleted | As strict | Each followed its rule in the same commit. |
| The store's model opens keys without their values for replacements and moves | As strict | Commands do the same, and the comparison with the model is unchanged. |
| `TOKENSET` is exempt from the differential test and the work limits | As strict | It is new. Its time on the worker is not measured. |
| The test of full disks ends with a snapshot | As strict | It follows the assertions, and automatic trims are off. |
| The migration test no longer drops numeric sorts; the client tests add a `SIGTERM` and the return to the gateway; the repair test adds patterns | Stricter | |
| `EarlyReplyOfAReadWaitsForTheLease` first allows an offer | As strict | Without the offer, the reply would wait for another reason than the lease. |

## Edits after failures of the fourth check

The model that ran the check made these edits, and no other has reviewed them.

| Edit | Reason |
|---|---|
| A stopping node gets 90 s instead of 60 s | Four runs timed out. The manual allows a minute of redirections, and 90 s in all. Why those nodes needed the whole minute is unknown. |
| `UnreachableSiteFaults` loses no disk within 500 ms of the start of a move | Seed 6856260 left two members damaged, which needs a forced recovery. The general injector already counts a move as the one loss. |
| The resharding simulation accepts a rejected chunk once the attempt has sent its last message | In seed 6270148 the target had taken ownership without refusing the attempt. |
| The test of overload under faults uses no random thresholds | With them, one seed shed nothing, and in another the copies stayed loading for 60 s. That may be the open finding about loading copies. |
| The rollover load waits for the replicas before it reads them | It read a replica that did not have the keys yet. |

## All edits since 0.3.0, up to 141d320

An independent model reviewer read every removed or changed line of code in `tests`, `spec`, `.ci` and the `Makefile`, and compared each regression script with its tester's original.
191 of those files differ only in format, docstrings and imports. Renames, added cases, shared setups and the verdicts under "The edits after b709372" are not repeated.

| Edit | Was the old test wrong? | Verdict | Reason or action |
|---|---|---|---|
| `test_everything_is_killed_and_two_sites_return` is replaced by one with a surviving data node, and one that waits for the third site | No: [a fix](unobserved-restart.md) gave up that availability | **Weaker, partly restored** | No test still recovered every write from the disks of two sites alone. `test_everything_is_killed_and_two_sites_recover_every_write` does so through `force-recover`, and passed 5 of 5 runs. It wipes the third log node, which would otherwise quarantine its tail and keep the cluster unhealthy. |
| The backup model passes `allows_later_writes` in half its seeds | Outdated | **Weaker, restored** | The default restore never met a wrong timestamp. It now runs first, and must be exact or refuse. |
| `FailedMove` disables the overruling of a move, also in its correct runs | It missed its deliberate bug | **Weaker, restored** | `FailedMoveWithAllRules` runs both scenarios with the released rules. |
| `RestartedTieBreaker*`, `ExcludedMemberCountsTowardNoLease`, `RolledBackMember*`, `LostCommit` and the random quorum faults disable a newer rule | The newer rule hides the tested one | As strict for each rule, weaker for their combination | Not restored. `FormerMembers` and the random reverts have a second run with all rules. |
| `test_log_node_storage.py` waits for commits between the restarts of log nodes and data nodes | No: the same fix | Weaker, by design | A running copy can now refill the moved member before it is needed. |
| The backup model corrects a wrong clock before it requires recovery with a node stopped | It required a time without a majority | Weaker on availability, by design | The other rounds keep the wrong clock, and the archiver's clock gains a fault. |
| Both tests of noise run for 20 minutes instead of 10 | No | Stricter for the product, **weaker for the deliberate bug** | In 10 minutes the bug now causes 3 handovers, and 4 are required. The correct run must have none for twice as long, so the edit stays. |
| A stopping node gets 90 s instead of 60 s | Yes | Weaker, as the manual allows | The four slow stops were never traced. |
| No disk is lost within 500 ms of a move's start; a chunk may be rejected after its attempt's last message | Yes | Slightly weaker | The first is beyond the tolerated faults. The second changes no check of data. |
| The checker's deliberate bugs use seed 18224; `bug_hide_without_watermark` has its own faults; the lifetime check starts a cluster for each attempt | They could miss their bugs | As strict | The correct code keeps its seeds, and gains the new seed and faults. |
| Two clocks differ by 900 ms instead of an hour | Yes | Stricter | A new test requires an unknown time from 1,100 ms on. |
| `test_lost_commits.py` reaches its loss through `force-recover` | Yes: it asserted the bug | Stricter | |
| The example's season test expects a rating of 540, and crashes at the first two and last two steps | Outdated by the example's fix | As strict | It also counts the players. |
| `test_flush_and_lost_backlog_cause_a_reload` reads through a client that retries | Outdated | As strict on data | It no longer fails on a refusal during the reload. |
| Three tests of peak memory are left out under sanitizers | They are new | As strict | |
| The planner test expects a first move of one slot | Outdated by [a fix](early-listed-slot.md) | As strict | The second move must have the former 10 slots. |
| `test_stopped_clocks.py` and `suspended_hypervisor_*` remove `machine`, and `one_clock_ahead_*` replaces it | Outdated | As strict | `keelkv local` now writes that setting. |
| `route_failure_*` forces one interleaving instead of random cuts | No, but slow | Narrower, with the same limit | The original passes, with 43 cuts. The replacement was not run without its fix. |
| `restart_drops_*` has one client and one stop instead of 24 and 12 | No, but slow | Narrower, and checks each result | It fails on 0.3.0. The original passes. |
| `move_of_large_slot_*` watches a waiting move for 10 s instead of 60 s | No, but slow | Shorter, and requires the move's end | It fails on 0.3.0 with 531 MiB. The original passes with 365 MiB. |
| `forced_recovery_waits_for_open_record_group` repeats a setup that missed the group | Its setup could fail | As strict | No verdict is retried, and it fails on 0.3.0. |
| `suspended_primary_*` takes its image later | It depended on a race | Stricter | Without the fix it loses all 100 keys in 3 of 3 runs. |
| `glide_times_out_*`, `resumed_node_*` and the resent crash are expected failures that may pass | They are new | They cannot report a fix | |
| `test_upgrade.py` has a generator that follows `MOVED` slot by slot again | It hid a bug | Strict for stops of this release | A stopping node of 0.2.0 or 0.3.0 may still leave a request unanswered, and must not execute it. So the upgrade from those releases can still give such a client a write of unknown outcome. |

## The edits after 141d320, up to 731541f

An independent model reviewer read every removed or changed line in `tests`, and ran nothing. No existing file of `spec` or `.ci` changed, nor did the `Makefile`.
The first four rows are a second reading of earlier edits.

| Edit | Was the old test wrong? | Verdict | Reason or action |
|---|---|---|---|
| `MoveWithinANodeCountsTheSecondCopyOfItsSlots` expects moves of 1 and 10 slots | Outdated | As strict | Both sizes are exact, and the check of the blocked move is unchanged. |
| The control simulation requires a revocation from its reply on | Too lenient | Stricter | The former bound remains after a clock fault of the serving node, which was then [an open bug](resumed-node-serves-deleted-user.md), or of the replying node. The known issues do not list the second case. |
| A third of the simulator's seeds start with each cluster version | It never ran version 2 | Stricter before the finalization | Fewer seeds start with the newest version. Runs with gateways or early replies skip version 1, and no simulated node runs an earlier release's code. |
| node-redis gets `reconnectStrategy: false` | No: it met [a hang of the client](node-redis-discovery-hangs.md) | As strict on counts, weaker on reconnection | The manual changed with it. The runs with documented settings no longer use the client's own reconnection. Those with defaults do, and a strict expected failure shows the hang. |
| The concurrent `COPY`s run with 26,000 fields again, and with 28,000 | Yes: it required an `OOM` where all three can fit | Stricter | The larger case is unchanged. The smaller one accepts three successes, and keeps the checks of other writes and of peak memory. The server's longer reservation timeouts stay. |
| `test_estimate_and_patterns_agree_with_the_memory_of_a_cluster` requires 75% to 107% of `used_memory` | It hid [a bug](patterns-omit-key-tables.md) | Stricter than the original 75% to 125% | The comparison with `compressed_bytes` is gone, because the total now includes the key tables. |
| `test_replica_publishes_no_snapshot_that_the_primary_has_not_confirmed` reads the failure from the log, and waits for the job's end | It polled a transient status | As strict on data, **weaker on the status** | Restored by `test_status_reports_the_failure_of_a_due_snapshot`. The status keeps a failure only while a snapshot is due, which is why that of a requested one was transient. |
| `forced_recovery_hides_shard_on_added_log_nodes` polls for up to 20 s instead of sleeping for 5 s | The commit gives no reason | **Weaker on timing** | The final condition is the same, but keys may read as missing for 15 s longer before the status names the shard. |
| `slot_repair_deletes_writes_while_target_was_down` repeats its last `force-recover` for up to 60 s | It did not wait for the log nodes that it had just started | As strict on data | Any error is retried. As before, it checks no key if every `SET` was refused. |
| `running_backup_mixes_two_clusters` moves to a shared setup that adds three users | No | The same assertion, **another workload** | The users make the new system log reach the old one's end. Restored: only `backup_mixes_clusters_without_ids` adds them. |
| The backup model's log nodes report a cluster ID | Outdated | As strict for this release | Restored: `ReportedTimesStayRestorableWithoutClusterIds` runs the same seeds without IDs. |
| `FailedMoveWithAllRules`, the forced recovery from two sites and the backup model's default restore | No | Stricter | These are the three restorations of the previous table. |
| Tests of the store, the executor and the simulator compare `get_ordered_digest`, and a simulated copy calls `finish_loading` | They ignored a list's order | Stricter | The new digest is the former one plus a term for the order. |
| The cutover's warning must name the source and `NOPERM` | No | Stricter | |
| `create_tls_options` takes a subject name | No | As strict | The default is the former value. |

## The edits after 0686d47

An independent model reviewer read every removed or changed line in `tests` and `spec`, and ran none of these tests. No model changed, nor did `.ci` or the `Makefile`.

| Edit | Was the old test wrong? | Verdict | Reason or action |
|---|---|---|---|
| The stock clients' resharding and one compression test run on tmpfs | They depended on [a shared disk](disk-stalls-in-tests.md) | The same assertions, **weaker on sync latency** | A probe measured the stalls. The compression test then found [a bug](snapshot-keeps-expanded-values.md). |
| `test_commands_at_limits.py` receives on threads | Yes: it required a slow reader to stay connected at the memory limit | The same assertions, **a lighter workload** | Its peak memory no longer includes an unread reply. `test_budgets.py` has slow readers, but not for every command. |
| `import_drops_producer_state` requires refusals | It was an expected failure | **Another requirement** | No test requires the state to survive a round trip, and it does not. |
| The differential migration passes `--drop-producer-state` | Outdated | As strict | Its commands include `IDMP`, so it no longer runs the import's default. |
| `removed_shard_blocks_slot_repair` waits for the log's deletion and follows the command's advice | It was an expected failure that could pass | Stricter on data, weaker on timing | It also checks old keys and the resharding. A write is retried for the router's default time instead of 0.2 s. |
| `forced_recovery_hides_shard_on_added_log_nodes` | Too lenient | Stricter | A report no longer excuses missing keys, and the wait of 20 s is gone. |
| `resumed_node_serves_deleted_user` deletes the user 3 s later, and adds subscribers and an `XREAD` | It could pass without the fix | Stricter | |
| `node_redis_fails_on_slot_of_new_shard` also checks the topology that node-redis gets; the mass expiry includes `DBSIZE` | No | Stricter | That check replaced an interim delay of 8 s. The original 2 s remain. |
| `recovered_source_serves_before_target` also writes from scripts, and polls through an incomplete status | Its setup could fail | Stricter | |
| Two tests also wait for `INFO keyspace` | `DBSIZE` no longer proves a deletion | As strict | |
| Five scripts only lose their expected-failure marks, and several setups move to shared modules | No | Stricter; as strict | The moved steps and limits are the same. |
| A simulated copy downloads no corrupt snapshot | No | As strict | Only new tests corrupt one. |
| The search for three deliberate bugs begins at the seed that last exposed each, and wraps around | No, but slow under sanitizers | As strict | It tries the same seeds in another order, and still fails if none exposes the bug. |

## 68a0d08, and the edits after 8784be6

An independent model reviewer read every removed or changed line in `tests`, up to e4706c2. No file of `spec` changed. The verdicts are model-labelled.

| Edit | Was the old test wrong? | Verdict | Reason or action |
|---|---|---|---|
| Most clusters of pytest's fixtures [run on tmpfs](disk-stalls-in-tests.md) | They depended on a shared disk | The same assertions, **weaker on the write path, partly restored** | tmpfs refuses `RWF_NOWAIT`, so a thread makes every journal write, and no sync is slow. The fault tests keep their faults, which come from pauses, crash points, injected delays and `max_disk_size`. `make soak` repeats them, and the integration and client tests, with `--use-disk`; only one was run that way. `make test` still covers the asynchronous journal, but no longer with full disks or a rolling upgrade. |
| Regression scripts outside `log` run on tmpfs | The same | As strict in a sample, weaker on the write path | See below. |
| Two `LostCommit.FirstElectionWaits*` scenarios disable a newer rule, also in their correct runs | That rule hides their deliberate bugs | **Weaker, restored** | `LostCommitWithAllRules` runs both with the released rules. |
| `ElectionWaitsForHolderThatStopsAfterItsFirstStatus` does the same | The same | As strict for its rule, weaker for the combination | Not restored. |
| `unfinalized_scan.py` restarts a scan after `invalid cursor` | It required more than its docstring | As strict on keys, **weaker on errors** | The scan on a rolled-back node used to succeed, and now gets [a needless error](hash-seed-after-password-change.md), which the manual allows. |
| The log scripts resend a `SET`, `GET`, `ACL` or checked `cluster` command of unknown outcome, and wait up to 60 s for a primary | A stall failed their setups | As strict on data, weaker on stray errors | No missing key is read again. A resent read at first had five times its deadline; it now shares one. |
| `drifted_member_blocks_election` repeats a failure up to twice if data-c1 lost log-c1 | That run shows the known issue instead | Slightly weaker | It retries a verdict, but only on that evidence, and three such runs fail. |
| `removed_shard_discards_left_out_writes` polls for 30 s more | It had a fixed sleep | As strict on data, weaker on timing | No time is promised. |
| `frozen_snapshot_upload_*`, `corrupt_uncommitted_tail_*` and `noloop_misses_expiry_*` repeat a setup that missed its trigger; others wait for conditions or pause through `local pause` | Their setups could fail | As strict | No verdict is retried. |
| `test_finalization_needs_every_process_*` restarts the log nodes, and polls the finalization | Yes: it asserted [a bug](finalization-ignores-second-backup.md) | Stricter on the refusal | Any refusal is retried afterwards. |
| The diverged last copy skips records only until its rebuild | Yes: no fix could pass with a copy that always skips | As strict | The unfinalized case still fails, so the setup diverges. |
| `reused_shard_id_*` polls for 30 s instead of 8, and the permuted list has the default timeout | They were expected failures | Stricter | They add the quarantined keys, and long elements. Six other scripts lose their marks. |
| `member_resumes_with_advanced_clock` waits 60 s, and `stock_client_applies_increment_twice` pauses the gateway first | They could miss their bugs | Stricter | |
| The test of mixed releases always runs `failover`; the concurrent stores gain a case; searches for deliberate bugs start at other seeds | No | As strict | |
| `test_copy_with_later_commit_blocks_election` accepts a recovering log-c1 as reached | Outdated by a newer rule | The same assertions, slightly weaker | In such a run, the newer rule can block the election instead of the tested one. |
| 68a0d08 moves three setups to shared functions, and one waits until the map's log is reported lost | That setup could fail | As strict | Its expected failure for a large removal may pass, so it cannot report a fix. |

34 scripts were run against 0.3.0, most of them once. 27 on tmpfs still report their bugs, among them an unreadable sector, full disks, an uncommitted write, overload and peaks of memory. So do three edited log scripts.
Four pass on tmpfs and on the disk alike: `script_invalidation_shows_uncommitted_value`, `large_deletion_is_refused_on_full_disks`, `watch_ignored_by_block_that_waited_for_its_turn` and
`reshard_of_full_cluster_crashes_data_nodes`. They were not run against the later commits that had their bugs.

## The edits of 2ff24d6 and c1132f2

A model that wrote neither of them read them.

| Edit | Verdict | Reason or action |
|---|---|---|
| `get_primary` waits for a primary | As strict | No script relies on its absence. |
| `clients/script_invalidation_shows_uncommitted_value` may force a recovery | Same assertion, weaker setup | It required a recovery without the operator. It now forces one only if the status names the documented wait. |
| `topology/move_of_large_slot_exceeds_max_memory` deletes in batches | Weaker | Its workload changed after a failure that is [an open bug](large-del-during-waiting-move.md). An expected failure has the original workload, and accepts only the `OOM` of its `DEL`. |

## The full-disk test and the forwarding simulation

A model that wrote neither change read each.

| Change | Verdict | Reason |
|---|---|---|
| `test_deleting_half_of_the_keys_recovers` treats its timeout as an expected failure if no log member has a snapshot | Weaker | That was [an open bug](log-outruns-first-snapshot.md), but any other cause of a missing first snapshot would be hidden too. The branch was removed with the fix of that bug. |
| The forwarding simulation accepts the refusal of a publisher after `UNCERTAIN` | Weaker, and corrected | The refusal is documented, and the simulator checks that the write never applies. But after one `UNCERTAIN`, a client accepted it for ever. Now only the operations that it had sent by then may get it. |

## The edits from f8e957f to 7b38b32

Two models that wrote none of them read them. Edits that are not listed are as strict as before, or stricter.

| Edit | Verdict | Reason |
|---|---|---|
| `test_resharding_returns_no_error` expects node-redis's `Disconnects client` at a shard's removal | Weaker | That is [an open bug](node-redis-drops-removed-shard.md). Other errors, clients and steps still fail. |
| `test_node_crashes_during_a_move` accepts a lost reply of `reshard` at one crash point | Weaker | The armed controller can crash before it replies. The resharding must still finish. |
| A migration's load may take 300 s instead of 60 s under sanitizers | Weaker | It needs 40 s of CPU time under TSan. Release builds keep 60 s. |
| `test_command_for_every_listed_primary_covers_a_new_shard` repeats one refused `FLUSHALL` | Weaker | The [refusal](flush-during-first-freeze.md) is new. The older one has the same text, and is accepted too. |
| Two tests of frozen slots fetch the topology first | As strict | Their assertions are unchanged. |
| `Archive.wait_until_archived` accepts the time of a migration's load | Weaker | It does so for every caller. |
| `disk_space/log_outruns_first_snapshot` requests its snapshot | Another workload | It fails without the fix. The previous script passed 5 of 5 runs with the fix. |
| `store_compress_everything` scans fewer unchanged keys on a replica | No verdict | Replicas [could not catch up](urgent-input-starves-timers.md) under ASan. Unchanged keys are now compressed later. |

## The edits after release 0.4.0

An independent model reviewer who wrote none of them read every changed or removed line in `tests`, `spec`, `scripts`, `.ci`, `.clang-tidy` and the `Makefile` since 94a390d5, and ran nothing. The verdicts are model-labelled.
Moved files, renamed types and scripts that only lost their mark as an expected failure are not listed.
Another model restored the weaker tests in 66badaf1 and updated their rows. The reviewer read that commit too, and agrees.

| Edit | Verdict | Reason, or what would make it as strict |
|---|---|---|
| The recorder and the slot checker accept `UNBLOCKED` as a refusal | Weaker, **restored** | They accepted it for any request. Now only a blocking pop outside a transaction may get it, and `BLMOVE` may not. |
| `test_isolated_replica_gives_no_answer_about_a_passed_deadline` expects two refused reads in the default read mode | Weaker, **restored** on safety | Every case sends all `EXPIRED_READS` again. In those three, a queued command may be refused, and `EXEC` must then abort. The refusal of a key without a deadline remains, as the intended cost of a security fix. |
| The tests of a damaged archive object damage it between two backups | Weaker, **restored** | A log object and a snapshot are again damaged under a running backup, together with their parity. `failing` is checked while the data nodes are down, since the backup otherwise ends it with a snapshot. |
| `LostCommit`, `Suspension` and three other scenarios run without witnesses | As strict for each rule, weaker for the combination, **mostly restored** | The witness also removes waits, so the correct runs of both suites are repeated with it, and `LostCommitWithAllRules` has it. Two of them then report the reverted member as damaged instead of recovering. The six of `UnwitnessedLoss` need a loss that the witness prevents. They and the three other scenarios **still run only without it**. |
| Two tests of `test_crashes.py` reboot the returning data nodes | **Weaker, by design** | A plain kill no longer makes the shards wait; see below. |
| `test_copy_with_later_commit_blocks_election` wipes the data nodes | As strict | Their witnesses would otherwise block the election instead. |
| The backup model's records always have a digest prefix | Weaker, **restored** for 10 seeds instead of 60 | `ReportedTimesStayRestorableWithoutDigestPrefixes` has the records of releases 0.2 and 0.3. Only it may get the refusal of unverified timestamps. After `--allow-later-writes`, the keys must be exact unless the seed has wrong timestamps. |
| `previous_release_password_change_makes_scan_skip_keys` runs with 0.4.0 | Too lenient, **now stricter** | It accepted `invalid cursor`, which the manual no longer allows there. Now any error fails it. |
| Two `ShardClockTest` cases use 45 and 60 ms instead of 900 and 1,100 ms; two restore scripts step both clocks | As strict for the new limit | One step no longer makes the time unknown, which new unit tests cover. No restore is tested after such a step. |
| Other archive tests delete the parity or the catalog's copy, or count the parity separately | As strict | The model test also damages the catalog, and `busy_backup_never_verifies_snapshots` needs both of its conditions. |
| Four cases of tokens in a whole restore are replaced | Stricter | The new test has eight cases, and one right result for each. |
| Three restore tests hold `ABSTTL`; one expects `FENCED`, and one aborts the killed restore. `late_token_deletion_repeats_payment` repairs a hash tag. | As strict | Each still delays the request that it tests. |
| `test_only_the_peer_port_recovers_the_system_log`, the simulator's `KEELKV AUTH`, `removed_nodes_keep_deleted_user`, `finalization_forgets_old_backup` | Stricter | The first two had required or excused the bug. |
| `forwarded_publisher_is_applied_without_message` exceeds `max_memory` instead of returning `OOM` from a script | As strict | The old trigger was itself a bug. |
| The upgrade tests and scripts start from 0.4.0 | As strict or stricter | The rolling upgrade has site clients, and excuses no write. `test_rules_name_new_commands_only_after_finalization` no longer asserts that a new command exists, but always checks three flags. |
| `unfinalized_cluster_restores_later_write` is deleted | Weaker, **restored** for the reader | The writer of a padded size is gone, but `has_padded_size()` still reads it from older archives. `Entry.PaddedSizeDisputesTimeAndKeepsRecords` tests that. No test restores such an archive. |
| Six more scripts, five unit or simulator tests and parts of four others are deleted | Tests of deleted code | They wrote cluster version 1 or 2, or ran beside 0.2 or 0.3. The backup model still covers log nodes without a cluster ID. |
| Five scripts with disks or tokens of 0.3.0 use stored bytes | As strict | The cases of a rolling upgrade from 0.3.0 are gone with that upgrade. |
| Several tests pass `--without-backup` or `--close-site-addresses` | As strict | Other tests check both refusals. |
| The simulator runs the real connection and scheduler, and starts at version 3 or 4 | Stricter, with other interleavings | No seed or limit changed. The resharding simulation bypasses the scheduler, and still runs every request on the worker. |
| The regression scripts use the harness's parser and clocks | As strict | A truncated reply now counts as none. |
| CI overlaps its stages; clang-tidy 22 has four more checks disabled | As strict | Each stage's status counts, and no timeout changed. Version 19 had no such `bugprone` checks. |

One promise in `docs/developers/guarantees.md` was narrowed. Release 0.4 kept the writes after every revert of a disk and shared memory that no data node had observed, because it waited. With [the witness](durable-witness.md), an image in which the log process last ran
when a data node stopped loses them, even if that data node was only killed. That is the price of two sites that recover by themselves; without `has_observed_stop()`, they would wait as before.

Two other changes bear on the page. Two clocks that have never agreed are refused above 50 ms instead of 1 s, in return for more exact lifetimes.
And a waiting pop can get `UNBLOCKED` in a rolling upgrade, which "fails no write".

## A restore to a time within a failover

`test_mixed_faults` restored to a random time within each fault, and failed once [such times were refused](timestamps-before-a-failover.md). In seven runs, about half of its times were, with a suggestion 0.2 to 2.7 s earlier.
It now accepts that refusal if no key has changed, and checks both the suggested time and the original one with `--allow-later-writes`. An independent model reviewer found it as strict on the data,
and **weaker** in that it accepts a refusal at any of those times. Other tests restore to times without a fault and accept none. Its review also showed that the time which a refusal of the users suggests can itself be refused for a shard.

## The edits that came with the endpoints and the router

An independent model reviewer read each edit of an existing test from f685ff4e to 74354bb9.

| Edit | Verdict | Why |
|---|---|---|
| Three tests replace `test_primary_without_memory_for_a_check_trims_only_on_request` | Stricter on the data | It had required the unchecked snapshot. They use only `cluster snapshot`, so no test has the scheduled snapshot's failure any more. |
| `snapshot_check_replays_deleted_value_beyond_max_memory` lets the snapshot fail; `stalled_snapshot_check_exceeds_max_memory` ends the command | As strict on memory, **weaker** on completion | The limit of 110% is unchanged. The first accepts any failure, and not only the documented refusal. |
| Three tests of archives of release 0.1 pass `--allow-later-writes` | **Weaker, by design** | The key counts are unchanged. One had checked that the time which a refusal suggests is accepted, and for such an archive it no longer is. |
| `test_timestamps_of_old_releases_are_trusted_only_on_request` accepts either refusal | Slightly weaker | It covers 0.1.0 too, but no longer shows which rule refuses. |
| Two `SharedStateTest` cases declare their entries late; the backup model's members report none | As strict for the new rule | Two new cases cover timely and unmarked changes. The model never has a late entry or a member of release 0.4. |
| The killed restore waits until its lock is the only problem | As strict | It no longer waits for two replicas, which the test does not use. |
| Four scripts are no longer expected failures; `resumed_node.py` has four more commands | Stricter | `locked_cluster_looks_healthy` polls for up to 30 s, and now requires the problem's text. |
| `UNAVAILABLE` counts as a refusal in both checkers and in the harness's client | Stricter on the data, slightly weaker on the codes | Such a write must never apply. The code is also accepted from site and direct addresses. |
| The pipeline checker accepts `UNBLOCKED` for a pop | As strict on the data | The manual documents it, and the pop must have taken nothing. The old checker was wrong. |
| The slot checker lets an earlier attempt of a token apply after a later one got an error | **Weaker**, and right for an error that changed nothing | The manual leaves that token unused. The rule also applies to site and direct addresses, and does not check that the error changed nothing. It can therefore excuse a second application of a script that writes and then fails. |
| The simulator's connections reconnect when closed; helpers and `TrackingClient` moved; `scripted_log.h` limits the outcomes | As strict | No seed, limit or assertion changed. The endpoints' convergence rules apply only to their own workloads. |
| `rejecting_partition_counts_as_observation` has another port, and closes ended sockets | As strict | It still resets every open connection of the site. |
| `outcomes.pml` was rewritten | Stricter model, **some smaller searches** | It has two clients and more deliberate bugs. Two moves with a timeout, and a move with an expiry, now have one request in the routed searches instead of two. No search has three generations, or a move, a failover, an expiry and a timeout together. |
| `ReplyThatIsTooLargeForItsReceiptLastsOnlyForTheTerm` | Stricter | It requires the reply within the term, and still `UNCERTAIN` after it. |
| A new test of a router's cut-off endpoint has a `write_timeout` of 9 s instead of 5 s | **Weaker** than its first version | The router has 4 s longer to leave that endpoint. |
| The router's stalled client has 20 replies instead of 100 | Weaker, **restored** | 10 MB could not reach the limit of 16 MiB. It now has 15 MB and a limit of 8 MiB. |
| The router's redirected tracking test has a RESP3 receiver instead of a subscriber | As strict for the new rule | A subscriber is now closed at a change of the endpoint, which a new test requires. |
| `deletion_names_expired_field` pipelines the deletion with the next write, and has `HGETDEL` | Stricter in its commands, **weaker** in its timing | The case with a delay still fails. It has its own expected failure and a row in the known issues. |
| `NoSlotIsAssignedToFullNodes` has half-full nodes; a stalled shard's requests must fail at once; a routed `XREAD` has an age | Stricter | Each requires more than before. |
| Deliberate-bug searches have other start seeds | As strict | They wrap around, so they cover the same seeds. |
| `tests/conftest.py` reported a failed test of `routed_cluster` as skipped if a router had changed its endpoint meanwhile | Weaker, **removed** | It hid any assertion, also a wrong value, and would always have skipped a command that stalls its endpoint. Those routers now have a silence timeout of an hour, and every failure counts. |

No line of `docs/developers/guarantees.md` promises less, and one refusal code was added. The restore's line has the same condition, but it applies more often to old archives:
in one of release 0.4 with two failovers and a resharding, 11 of 60 random times were refused that 0.4.0 accepts. Each gave the same count with `--allow-later-writes`, and each suggested time was accepted. A restore without `--time` was never refused.
The endpoints' new promise has an exception for replies above 1 MiB, like that of site addresses.
The promise of 110% of `max_memory` is unchanged, but two new known issues exceed it, with 225% and 129%.

| Remaining loss or wrong answer, other than those of site and direct addresses | Was a fix built? |
|---|---|
| A client discards a late blocking pop | Yes: the reduced timeout, `UNBLOCKED`, and `nolatepops`, which [failed four tests](restarted-blocking-timeout.md#a-pop-that-is-overdue-after-a-failover) as the default. The rest needs an acknowledgement that RESP lacks. |
| A pop with a reply above 1 MiB through an endpoint | In part: the primary [keeps the reply](outcomes-without-a-copy.md#large-replies), which ended the losses without a failure. Logging it, which would cover a change of primary, was rejected without a build or a measurement. |
| `restore --time` after a successor of release 0.4 | Yes: [distrusting every epoch](timestamps-before-a-failover.md#arrival-times) was built, and refused ordinary times in three scripts. No process test shows the remaining case. |
| A migrated hash loses its deadline after a deletion and a delayed write | In part: the check after `HDEL` and `HGETDEL` [was built](source-clock-offset.md#commands-that-name-an-expired-field), and fixes an immediate write. Neither option for the delayed write was built. |
| A router does not notify a RESP3 receiver of a `REDIRECT` | [Only for subscribers](router.md#bugs). Nothing was built for this case, and it has no expected failure. |

## The edits that came with transactions across shards

An independent model reviewer read each edit of an existing test after 0f918434, and two earlier ones.

| Edit | Verdict | Why |
|---|---|---|
| A leader that has missed no time accepts a member without a time (ca584b05) | No test changed, and the rule holds | Its lease has not lapsed, so such a member cannot have forgotten a later election. Candidates keep the stricter rule and its deliberate bug. No simulator test is aimed at the exception. The deleted deliberate bug was enabled by no test. |
| `test_migration_against_replica.py` stops waiting for the crash when the import reloads | As strict | It still requires `SIGKILL` within 60 s. |
| `test_several_slots_are_refused_without_an_effect` is deleted | A test of a removed refusal | `test_cross_shard_requests.py` and `test_cross_shard_queues.py` execute each of its requests. |
| The test of a blocked command sends `GET` and `RPUSH` in turn | As strict | The old test was wrong: a cluster endpoint does not order two slots. The replies are the same. |
| `routed_redirect_receiver_misses_outage` waits 30 s instead of 2, and it and `late_write_follows_deletion_of_expired_field` must pass | Stricter | Both were expected failures. Without its fix, the first gets no notice at any time. |
| Two `OutcomesTest` cases have little memory | As strict | They still reach the omitted reply, with the same assertions. A new case covers the stored one. |
| `EndpointLendsAtASmallerDifferenceOfDelays` is deleted | A test of deleted code | Two tests of `plan_move_step()` replace it. |
| The example's tests use a standalone endpoint, and crash only after the first request | As strict for the new example, **weaker** on the addresses | A match or trade is one request, and its state must now be complete without a recovery. No test runs the demo on a site or direct address, which it no longer supports. |
| `example_publishes_undone_rating` and `test_delayed_backend_that_crashes_leaves_no_outdated_rating` are deleted; three scripts repeat a whole match | Tests of deleted code | No separate publication exists. The restore's script now requires exact ratings instead of equal ones. |
| The endpoints' simulations moved to `endpoint_scenarios.cc` | As strict | Their seeds, limits and random draws are unchanged. |
| The slot checker has keys of several slots | As strict for one slot | The new draws need several slots. Across slots only one key has near deadlines, because each shard reads its own clock. |
| On a cluster endpoint, the simulator's slot clients require their order only within each slot | As strict | Their keys share a slot, and each request names one. |
| The slot checker accepts two more texts of `OOM` | Slightly weaker | Only runs with shortages accept them, and such a write must still never apply. |
| The slot histories are not checked after a permitted loss, and have no clock tolerance under clock faults | No existing run changed | Only the new scenarios have either. |
| The resharding simulation recognizes another finish message; the backup model moves slots with `SlotExporter` | As strict | The first keeps its aimed faults at version 4, and the second uses the real code with the same draws. |
| `run_checked_clients()` has two more clients | Stricter | No limit changed. |
| `urgent_stream_test.cc` is deleted | Tests of deleted code | A worker no longer polls between its sends. `SendLimitTest` keeps its assertions. |
| `test_large_change_of_a_participant_whose_memory_fills` has 128 MiB and smaller steps, and is a soak test | As strict, but **no longer in CI** | A unit test and a test of the buffer limit replace it there. |
| `FloorSurvivesTheDeletionOfARestoresKeys` loads its key in a migration | As strict | It had crashed on its own command table. The same function deletes the keys. |
| The new `test_large_reads_stay_within_the_memory_limit` has its 12 concurrent clients only as a soak test | **Weaker** in CI, by the reviewer's own edit | Of 68 runs, one lost a connection, probably as a slow reader, and one peaked at 278 MiB against the limit of 281. With one client, 48 runs passed with at most 260 MiB. |
| The equivalence test repeats a blocking `XREAD` from `$` that a move has refused | Slightly weaker | Only that refusal is repeated, at most 20 times, and the final replies must still be equal. |
| The simulator has options for local reads | As strict | They are off by default, and then draw the same random numbers. |

One line of `docs/developers/guarantees.md` had come to promise less. Its exception for a reply above 1 MiB had become one for any reply that cannot be stored, which includes those above 256 bytes on low disks.
The line has the limit of 1 MiB again, and the smaller replies remain a [known issue](../docs/known-issues.md).

## The edits after baef10a8

An independent model reviewer read each edit of an existing test after that commit.

| Edit | Verdict | Why |
|---|---|---|
| `continue_without_site_a()` in `test_lost_commits.py` wipes the data nodes | Same assertions, but **weaker** in coverage, and now restored | The wait for the system shard was wrong, because a witness lets it elect. But wiping removed the only run of that scenario with witnesses, in which [both races](forced-recovery-races.md) had appeared. `test_forced_recovery_of_reverted_member_with_witnesses` runs it again. In 2 of its first 60 runs, the tool asked for the address of the node with the newer map, so the test follows that advice. |
| Its fixture appends a record to the system shard before the image | As strict | No limit changed, and every member still lacks the same writes. The journal's cause is likely, but was not proved. 70 further runs passed. |
| `test_alerts.py` takes its healthy series from a cluster with routers, once no site reports a problem | Stricter | The old cases and their minutes are unchanged, and more series must fire nothing. |
| `test_local_reads.py` has a shared base for its clients, and its soak history has transactions | Stricter | The check of each reply is unchanged. |
| `test_router_faults.py` has a GLIDE client with a long timeout | Stricter | It may get no error. The default clients keep their allowance for timeouts. |
| `test_connection_moves.py` also runs with TLS, and `test_endpoint_tools.py` through routers | Stricter | The old parameters remain. |
| `test_full_disks_keep_a_popped_element_and_are_drained` crashes the primary only once | As strict, with a gap | The old loop tried to kill a dead process after an `OOM`. If the first pop gets `OOM`, that run crashes during no executed pop. |
| `slow_field_expiry_exceeds_memory_limit` and `script_with_many_keys_blames_small_key` must pass | Stricter | Both were expected failures, and their limits are unchanged. |
| `test_removed_nodes_are_not_ready` checks a log message, and `test_reads_of_a_slot_that_is_being_loaded_or_paused` two blocks | Stricter | They only add assertions. |
| The simulator's endpoint clients can pause; `TestPath` and `HomeTest` have further parameters; `CheckedExecutor` has a new return type | As strict | The defaults behave as before, and draw the same random numbers. |
| Tests name the manual's new pages | As strict | They run the same snippets and rules. |

## The last edits of release 0.5

Another independent model reviewer read these.

| Edit | Verdict | Why |
|---|---|---|
| `RequestThatTwoStoppedNodesHadIsNotResent` became one test for writes and one for reads | As strict for [the new rule](pop-in-two-failovers.md) | A write has the old assertions after a third stopped node |
| The search for `bug_accept_older_path` starts at seed 2 | As strict | In seed 1 that bug now fails a `KEELKV_CHECK`, which aborts the search: the older recorder keeps its permit to write. Seed 1 passes without the bug. |
| The router's pipeline of large reads and writes has a second form | Stricter | No test covers the backpressure on a client that does read. |

## The edits after d5dd9fa5

A model reviewer who wrote none of them read each edit of an existing test, model and build script up to 52807d84, and ran nothing. Files that only gained tests or followed an interface are not listed.

| Edit | Verdict | Why |
|---|---|---|
| The simulator's endpoint clients accept the `OOM` for unacknowledged replies | Was **weaker**, and is restored | Every scenario accepted it, also for clients that must get no error. Now only the new one with tables of 2 KiB does. |
| `test_large_forwarded_requests.py` has a silence timeout of an hour | **Weaker** | On a loaded machine, a default router resent a request of 100 MiB, and the write before it got `UNCERTAIN`. That is a known issue without an expected failure. |
| `client_kill_addr_closes_clients_of_other_routers` gives its routers two IP addresses | Was **weaker**, and is restored | That matches its description of two machines. The original form, with two routers on one machine, [still fails](client-kill-through-routers.md), and is now its own expected failure. |
| `full_endpoint_node_loses_popped_element` and `pops_cannot_drain_full_disks` must pass | Stricter | Both were expected failures. Their steps are unchanged. |
| The slot checker has up to 30 runs of 10 s to find a deliberate bug, instead of one of 30 s | **Weaker** | A workload that has become ten times less sensitive still passes. The runs without a bug are unchanged, and the simulator searches for both bugs. |
| Three deliberate bugs of `test_partitions.py` get exact requests under a lease of 2 s | Stricter on the checker, **weaker** on the workload | The checker must name the key, but no test shows that the recorder's random load finds them on real processes. The simulator searches for all three. |
| Its stale replica comes from deliberate bugs, and its wait for writes follows the primary | As strict | The expected error and the 1,000 writes are the same. |
| The migration's comparison stops the import at a resumable checkpoint, and its deliberate bug has fixed writes | As strict on results, **weaker** in coverage | The old test forbade a documented reload, and accepted an unrelated error. The first stop no longer hits a lagging import, and no test shows that the random histories find the bug. |
| `bug_trust_restarted_tie_breaker` is searched by `BypassFaults` | As strict | The bound is still 1,000 seeds, and `UnreachableSiteFaults` is unchanged. That workload no longer finds the bug within the bound. The three new start seeds only order the search. |
| Tests in which two sites served after all processes were killed now require the wait | Follows the [withdrawn promise](witness-hides-restored-machine.md) | They require every write once the third site returns. The test of unusable witness files starts the third log node, and `rebooted_member_quarantines_kept_writes` keeps two log nodes running. |
| The two tests that asserted the loss after a revert require the write; `reverted_members.pml` covers every revert that restarts the process | Stricter | The deleted deliberate bugs and assertions belonged to the removed rule. The model checks no election after a forced recovery that follows the revert. |
| `outcomes.pml` has wide requests and a full table | Stricter | Without `WIDE_REQUESTS` and `FULL_TABLE`, its assertions are the same. |
| `OriginThatNeverAcknowledgesIsForgottenWithoutHarmToOthers` requires a refusal and the stored replies | Stricter | It had required their loss. The final bound on the table is unchanged. |
| That test and `MemoryBoundsTheRepliesAndOnlyOriginsWithoutAStreamExpire` wait 6 minutes for an expiry instead of 20 s, and the second allows a fourth reply | **Weaker** on memory, by design | The early expiry lost the pops of a paused endpoint. The second test also requires that the origin remains for 4 minutes. |
| `test_reply_above_the_record_limit_is_refused_unexecuted` has a `script_timeout` of 20 s | As strict | It requires the same error text and an unchanged list. It no longer notices a slow script. |
| `test_uncommitted_write_invalidates_nothing` pauses two log nodes | Stricter | The old bound of 50 ms remains as its own test. |
| `test_clients_get_no_error_while_a_node_fails` waits until the relay is in use | Stricter | A pause must also cause a resend. |
| `test_request_that_does_not_fit_is_refused` no longer requires a reset | As strict | It requires `OOM`, the close and the same peak memory. |
| `EndpointOfAnotherClusterIsNotUsed` changes the clusters after the start; `router_stays_on_another_cluster` has a silence timeout of 10 s | As strict | Addresses that disagree at a first start are now an error, with its own tests. The script's fault is a kill, which needs no timeout. |
| `test_upgrade.py` and `test_released_formats.py` also start from 0.5.0 | Stricter | Every case for 0.4.0 remains. |
| Machine images wait for the node's own proof, and restore it without a truncation | As strict | They could take another node's proof before. |
| `large_command_across_shards_stops_shard` also fails on a refused write | Stricter | The ratio is unchanged. |
| `ExemptRequestTimesOutOnlyWithoutAnEndpoint` sends `BLMOVE` instead of `BLPOP` | **Weaker**, by design | A blocking pop that was sent has no timeout. A new test requires its element after the outage. |
| `WriteThatTwoStoppedNodesHadOnlySeeksItsReceipt` gets `UNCERTAIN` at its timeout instead of after a third stopped node | As strict for the new rule | It also requires that only a `PING` is resent. |
| The run with `bug_keep_short_deadlines` pauses the log nodes, and misses 0.8 s instead of 0.12 s | As strict | It has one attempt instead of 20, and a control. The test without the bug keeps 0.12 s. |
| `make test` leaves out the scripts with `IS_SOAK` | As strict | Only new scripts have that mark. |

`docs/developers/guarantees.md` withdraws the promise that two sites serve after all processes were killed. The next row has lost the same rule, and has the wording of 0.4.0 again:
while a site is down, a shard also waits if one log process restarts together with all its data nodes. No other line promises less.

One of the [stated times](../docs/developers/clients.md#timeouts) to which that page links is weaker. A router answered a blocking pop with `UNCERTAIN` once no endpoint answered, which could lose its element.
That pop and the requests behind it now wait for the end of the outage.
