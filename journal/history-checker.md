# The history checker

**Problem.** The fault tests need an oracle that knows only the promises. Three things make a stock
linearizability checker a poor fit: failovers leave many writes of unknown outcome, each of which
doubles the search; replica reads are deliberately not linearizable; and a pipelined read must see
the write before it on its connection, although the two overlap in time.

## Options

| Option | For | Against |
|---|---|---|
| Append-only lists, checked by version order (as Elle does) | Polynomial | Never overwrites, deletes or expires, which is where undo and committed-version reads can go wrong |
| Porcupine | Widely used | Needs Go on every test machine; has no order within a connection and no stale reads |
| Our own search over registers with unique values | Covers all three cases; standard library only | Must itself be checked |

We chose the third. Only it was built. Every data type implements the same register
(`tests/history/registers.py`), so one model covers strings, hashes, sorted sets, blocking lists,
transactions and scripts. Expiry is an operation of unknown outcome that removes one given value.
A replica read is a read with no lower time bound that is ordered after its connection's previous
read; that states "stale, but committed, and never backwards" with no second checker.

Four rules keep the search close to linear, which is why Python is enough (a history of 48,000
operations against Valkey took 0.43 s):

- An enabled operation that leaves the state unchanged is linearized at once.
- A value is never replaced while an operation that returned it is still outstanding.
- An unknown store whose value nobody saw is dropped. If it has a TTL it must stay, as a deletion:
  it can replace a value and then expire.
- Unknown increments, and unknown deletions, are interchangeable, so only one order is tried.

## Checking the checker

| Check | Histories | Result |
|---|---|---|
| Fixed examples, one per broken promise | 13 wrong, 6 right | All as expected (`test_linearizability.py`) |
| Search over every order, with no pruning | 3,000 random, 9 operations each | Same result on all (`test_linearizability.py`) |
| Porcupine (commit 97cd067), generated histories | 20,000 of 10-60 operations: 13,453 right, 6,547 wrong | Same result on all |

Porcupine ran outside the repository with an independently written model. Those histories had no
replica reads and no connection order, because we believed that it cannot express them.

### Recorded histories

It can. The second model keeps each connection's position in its state, calls a replica read at time 0,
and has a final marker after which operations of unknown outcome are free. It shares no pruning rule with
our search. Both checkers read the same files, and each key is one history of about 300 answered operations.

| Source | Both accept | Both reject | Porcupine undecided after 3 s | Disagree |
|---|---|---|---|---|
| One machine, three failovers, correct build | 190 | 0 | 0 | 0 |
| The same with `bug_commit_on_one_site` | 263 | 62 | 0 | 0 |
| `bug_skip_dirty_check` | 171 | 34 | 0 | 0 |
| `bug_skip_lease_check` | 200 | 15 | 0 | 0 |
| `bug_skip_record_on_replica` | 116 | 74 | 0 | 0 |
| `bug_serve_before_epoch_commit`, which that schedule does not expose | 213 | 0 | 0 | 0 |
| Separate machines with faults and resharding, the first 700,000 operations | 1,318 | 2 | 2 | 0 |
| Mutations of keys from all of these | 1,194 | 690 | 6 | 0 |

The seven mutations give a read a neighbor's result, give a replica read an older one, turn an acknowledged
write into a refused or an unknown one, turn a replica read into a primary read, duplicate a write, or
shorten ten intervals. Many leave a history valid, which tests acceptance near the boundary.

## What the clients must do

A checker finds only what the clients provoke. Ordinary clients leave a paused primary after their
timeout, so all their requests to it overlap the successor's writes and any answer is linearizable.
The recorder therefore has one probe per shard copy that keeps sending without waiting, and it
records a reply however late it arrives.

## What each check must reject

| Check | Must reject | Test |
|---|---|---|
| Linearizability search | A constructed history for each broken promise; it also agrees with an exhaustive search | `tests/history/test_linearizability.py` |
| The recorder with that search | Builds that commit on one site, skip the lease check, skip the check for uncommitted keys, or skip a record on a replica; a replica that stays stale | `test_partitions.py` |
| Probes for uncommitted state | Builds that commit on one site or skip the check for uncommitted keys | `test_uncommitted_state.py` |
| Messages | A build that commits on one site; a duplicate or late message | `test_pubsub.py` |
| Lifetimes, slow scripts, users and restores under mixed faults | A changed value or deadline; a lost token; a remaining user; a wrong time | `test_mixed_faults.py` |
| The benchmark's answers and audit | A changed value; keys that were rolled back | `tests/integration/test_bench_checks.py` |

This checker searches each key alone. [random-thresholds.md](random-thresholds.md) adds one for operations that span keys.
