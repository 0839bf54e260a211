# The deterministic simulator

## Problem

The model covers safety in a few steps of an abstraction. Timers, retries, flow control, snapshots and
member moves exist only in the code, and their faults need coincidences that real processes rarely give.

## Choices

- **Connections behave like TCP by default.** A partition holds data back and delivers it later, also
  after the sender has reconnected. Loss, duplication and reordering are a separate fault on top.
- **Each run enables a random subset of the fault kinds**, so some runs concentrate on a few. In half of
  the runs, an election or a truncation triggers a further fault within 8 ms.
- **Every run ends with a liveness check.** It found all faults in the table below.
- **Buffers are tiny** (a 256 KiB journal, a 16 KiB cache, in half of the runs 1 KiB of retained entries),
  so that a few hundred records reach the disk-read, catch-up and snapshot paths.

A run covers 2 to 8 simulated seconds of faults and takes about 30 ms of CPU.

## Faults found

The first 100 seeds passed on the first run, which said little.

| Fault | Frequency | Cause | Fix |
|---|---|---|---|
| A shard stayed unavailable | 4 in 8,000 seeds | A primary published a snapshot beyond the commit LSN that it had announced, then died. The new leader needed a second member for its epoch record, and that member needed the snapshot, which was beyond the leader's commit LSN. | A starting leader announces a member's snapshot as committed if its adopted log contains it |
| Copies tracked the wrong members, and a move never finished | 5 in 40,000 | A node outside the membership had promised to a candidate that lost. No leader ever corrects such a node, its view outranked the real one, and it refused to be a learner in a lower epoch. | Its view is ignored while two members report. The leader raises its epoch above it. |
| Forced recovery looped | Most of 40 in 2,000 seeds with two disks wiped | The survivor's snapshot was newer than its log, so the candidate loaded it, found itself ahead of the adopted log and started again | A forced election adopts the snapshot |
| A member never recovered after two forced recoveries | The rest of those | The mark that tells a member to discard its log was lost in a merge, or applied to the member with the newer history | The mark is merged by maximum, and compared with the last leader that the member followed |
| The winner of a forced election kept its lease but never committed | 5 in 2,000 | Its only source of data rebooted, and it stepped down only if a new election was possible | It steps down regardless |
| A forced recovery left a member or a copy behind | 4 in 25,000 | The forced winner did not know of the last member move; a copy compared itself with a commit LSN of the discarded history; a lost message left a copy on a feed that had ended, serving discarded data | A forced membership outranks any move; the comparison is repeated; each repeated watch restarts an ended feed |

Two more faults were found by reading the code, and then reproduced in scenario tests. Random disk
stalls always end, so they showed neither.

- With syncs slower than the fixed election timeout of 500 ms, no election ever succeeded. Timeouts now
  double, and a candidate renews the leases of its promises.
- A leader with only one working member took that member's acknowledgements for progress, and did not
  step down.

The scenario tests for forced recovery had passed: they inject no second fault during the recovery.

## A violation of safety

Two runs of 100,000 seeds had passed. Then a new fault kind changed what each seed draws, and two of the
first 12,000 or so seeds reported a stale read. Both had moved two members in quick succession.

A former member *deleted* its log, and with it the promise that it had given for the first move, while its
node kept its incarnation. In seed 1695 a deposed leader's late `Lead` recreated the log there, and two former
members granted it a lease; they would have committed its writes too. In seed 10440, after a power loss,
a rolled-back member and two former ones won an election by all three in the old membership.

The design had considered a late `Lead` after a deletion, and dismissed it because "the other two members
know better". That holds for one move, not for two. The models have no moves. A former member now keeps a
tombstone with the epoch and the members that replaced it.

A former member can still lose its tombstone with its disk. [log-protocol.md](log-protocol.md#former-members-that-form-a-quorum)
has that case, which no seed has shown.

## How sharp it is

The first seed that exposed each deliberate bug, when this was first measured:

| Bug | Seed |
|---|---|
| Skipping the lease check | 2 |
| Committing on one site | 8 |
| Serving before the epoch record commits | 18 |
| Acknowledging before the sync | 160 |
| Letting a rebooted member vote | 201 |

Checked only against clients' replies, serving before the epoch record commits was at first found by luck.
After unrelated changes, none of 1,000 seeds exposed it: the adopted entries have to be on one member only,
be read, and then be lost in a second failover. A compound fault, `interrupt_adoption`, now lines those steps
up. In five disjoint seed ranges the bug then showed within the first 17 seeds.

Random faults reach the refusal of a candidate that misses a newer member only about once in 800 seeds.
That rule rests on the model and on `AcceptorTest.RefusesProposerThatMissesNewerMember`.

## Totals with the tombstone fix

| Test | Seeds | Failures |
|---|---|---|
| The log alone | 100,000 | 0 |
| Shards and clients | 10,000 | 0 |
| Two disks lost, and forced recovery | 5,000 | 0 |
| The log alone, with the injector changed to move members far more often (28,513 moves) | 12,000 | 0 |

The 100,000 seeds won 717,478 elections, raised an epoch 116,877 times, moved 15,892 members, recovered
483,313, truncated 42,974 logs and reset 123,774 to a snapshot. The rarest branches were a reconfiguration that found a
later leader (54), a candidate refused for its membership (122) and a stream that left the buffer (419).

## 20,000 new seeds after the rules for missed time

Each row is a run of `nice scripts/simulate --jobs 8 --test TEST --first-seed FIRST --seed-count COUNT`.

| Test | First | Count |
|---|---|---|
| `LogFaults.HistoryIsConsistentAndRecovers` | 100000 | 4000 |
| `LogFaults.CopiesConvergeAfterForcedRecovery` | 104000 | 2000 |
| `UnreachableSiteFaults.HistoryIsConsistentAndRecovers` | 106000 | 2000 |
| `ToleratedFaults.EveryShardCommitsDuringFault` | 108000 | 2000 |
| `LogFaults.ShardRecoversAfterRestartOnRevertedMachine` | 110000 | 2000 |
| `LogFaults.RevertedCommitsAreKeptOrQuarantined` | 112000 | 2000 |
| `LogFaults.QuorumRulesSufficeWithoutCommitEvidence` | 114000 | 2000 |
| `OfferFaults.ReleasedRecordsCommitAndAreRead` | 116000 | 2000 |
| `SuspensionFaults.HistoryIsConsistentAndRecovers` | 118000 | 2000 |

At commit 3cb5e7e, seed 104662 found [an outage](excluded-member-blocked-forced-recovery.md). All seeds passed at cb08edc, a7d823c and b8d230b.

After the rules for [drift](drifted-member.md) and [resumed sites](resumed-site.md), the same rows ran with 2,000 seeds of `SuspensionFaults.ResumedSiteLosesNoCommit` as a tenth.
All 22,000 seeds passed each time: from 200000 at e1e6af8, from 300000 at 3dabea7, and from 400000 at 075c88d.

With the [rule for stalled holders](election-outlasts-stalled-holder.md), the 22,000 seeds from 500000 passed. Those from 600000 found [two mistakes](observed-crash-hides-revert.md) in a later change, and those from 700000 passed after their repair.
