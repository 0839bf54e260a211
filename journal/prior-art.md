# Prior art, and what the log takes from it

## Problem

The primary must reply only after two sites have a write, an old primary must be fenced through the
log, and any disk must be replaceable. Several systems have published how they do this, and what went
wrong.

The facts below come from a survey of those systems' papers, design documents and commit histories that
preceded the design. They were not read again at the source for this entry, and none was measured here.

## Who orders the records

| Design | Used by | One-way messages until the primary knows of a commit | Outcome |
|---|---|---|---|
| The log has its own leader, and the primary is its client | Raft-based logs such as Redpanda | 4, or 2 while both leaders share a site | Rejected: two elections per failover, and a second hop whenever the leaders are apart |
| Raft among the data nodes | RedisRaft, Valkey's durability proposal | 2 | Rejected: every data node needs a disk, and memory and log capacity scale together |
| A cluster-wide sequencer | CORFU, Scalog | 4 or more | Rejected: shards need no common order |
| The primary is the proposer, and log nodes only accept | Neon, BookKeeper | 2 | Chosen |

MemoryDB gave the shape of the rest: execute first, log the effects, hold replies in a tracker, and
elect through the log. Its log's insides are not published.

## Where KeelKV departs from Neon

| Topic | Neon | KeelKV | Reason |
|---|---|---|---|
| Committing an adopted log | A term history that runs ahead of the log | An empty epoch record, as in Raft | One rule also makes a recovering member a voter |
| Truncation | Once, when the winner announces itself | Per entry, at an epoch mismatch | A late announcement truncated good log in Neon; here it cuts nothing |
| Membership | Joint configurations in an outside store | Carried by promises; one member per site changes, with both other sites' promises | There is no outside store, and the system shard needs the same mechanism |
| A disk that went back | Trusted | Votes only with proof, or with all three members | A restored VM image looks valid |

## Published faults that became rules or tests

| Fault | Here |
|---|---|
| Neon ranked members by promised term instead of last record's term | `ElectionTest.AdoptsLatestEpochRatherThanLongestLog` |
| Neon flushed after voting, so the reported end moved | A promise is reported only after the sync that covers the whole log |
| Neon read the uncommitted tail without naming the term | `ReadRequest` names the epoch, which is checked again after the disk read |
| Neon's copy and exclude requests raced | `DeleteLog` names the leader's epoch, and leaves a tombstone: `AcceptorTest.IgnoresDeletionByEarlierLeader` |
| BookKeeper's recovery reads did not fence | The winner reads only from a member that has promised |
| RedisRaft's new leader served before committing a no-op | The deliberate bug `bug_serve_before_epoch_commit` |
| Diskless recovery can count a vote that its caster has forgotten (Michael et al., 2017) | Generations, and `BUG_COUNT_SUPERSEDED_INCARNATION` in the model |
| Leases counted from the reply, or on wall time | `LeaseTest.CountsNinetyPercentFromSendTimeOfSecondMember` |

From CockroachDB comes tracking lease support per pair of nodes, so that idle shards cost little.
