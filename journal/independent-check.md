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
