# Checking transactions across shards

## Problem

[The model](transaction-model.md) checks the design, and says nothing about the 5,000 lines that implement it. The histories of `tests/history` check each key alone, so they accept half a transaction.

## The checker

| Option | Result |
|---|---|
| Appends of unique values to lists, and a search for cycles of dependencies, as in Elle | It scales to any history, but tests one command. Most of the new code exports values and splits effects for all types. One test has this check, for transfers through a reboot. |
| **The slot checker, with keys of several slots** | Chosen. It already searches for one order in which the real command handlers give every reply, which is strict serializability. It needed a hash tag for each key, wider commands, and the cluster endpoint's order by slot. |

The search stays small because a group has at most five keys and 80 replies. Transactions with ten or more parts are left to `keelkv bench`, which checks that gold and items are conserved.

## Faults that the simulator found

Each was found in the first four seeds of some scenario, and none is visible to the model.

| Fault | Cause | Fix |
|---|---|---|
| A script that restored a hash on another shard saw its expired fields | Nothing expired in an exported key, not even a deadline that the script itself had written | Only the imported deadlines are exempt |
| A block with a token on three shards was retried for ever | The token's reference went to a part that had reserved no memory. The refusal named no key, so the front asked another shard for more. | A reference needs no reservation |
| Keys stayed locked for good, in about 5% of the runs with random faults | A slow request that met a lock on the offload thread was woken by the end of its own run. The shard was then always busy, and refused the `RELEASE`. | The request sleeps until the lock ends (`bug_repeat_slow_request_at_lock`) |

After those fixes there was no violation:

| Runs | Size |
|---|---|
| The simulator's ten scenarios | 2,660 runs. 960 of them had 860,000 answered `EXECUTE`s and 470,000 resent messages. |
| `test_strict_serializability.py`, soak | 160 rounds of random faults and 40 reshardings with faults, with 700,000 operations |
| 15 files of fault tests with `--transaction-clients` | 134 tests and 230 faults |

The simulator has no flush, restore or memory budget. Tests of real processes later found a restore that deleted a floor, and a full node that refused a large `RELEASE`.

## False alarms

- **Two keys with one deadline.** A block saw one as expired and the other as alive, because each shard reads its clock at its own step. That is the design, and now a documented limit.
  A clock for each key in the search would not describe a script, which sees imported keys at one time and its own writes at another. So only one key of a group gets near deadlines, from requests that name no other.
- **A map that names a move's target early.** The move waited for a lock whose `RELEASE` went to the target, which waited for the move. Only the simulator had such a map: the controller names the target after the move.
  The simulated map is now corrected within 500 ms. An endpoint whose map is outdated in just that way delays the move until it hears from the controller.
- **A forced recovery that loses a move.** The simulator has no controller that gives the slot an owner again, so a home stayed unreachable. That scenario now moves no slot.

## Deliberate bugs

The simulator finds 23 bugs of the transactions, 19 of them within five seeds. No reply shows a missing cause, so `DecisionChecker` compares the replicas' causes with the decisions that it has seen.
It missed these in at least 24 runs each, and other tests find them:

| Bug | Why the simulator misses it |
|---|---|
| `bug_wait_for_older_lock`, `bug_ignore_lock_claims` | The front's timeout ends a deadlock, and a few clients starve nobody for 20 s. The model turns its timeouts off after the faults, and finds both. |
| `bug_commit_lock_at_other_position` | It needs a late copy of a `PREPARE` between a release and `FORGET`. |
| `bug_pop_for_leaving_client` | The checker accepts any outcome for a request whose client has left. |
