# Random thresholds, and linearizability across keys

## Problem

Version 0.2.0 had three wrong results that needed no failure at all. Each lay where two mechanisms meet.

| Input | Result | Cause | Fix |
|---|---|---|---|
| A large `ZUNIONSTORE next 1 board`; a later `ZADD board` completes; `ZCARD next` | 0 | A record group is ordered at its begin record, but installs its result at its end. Until that committed, a read took the "last committed version" from the undo record, although later writes had committed. | The undo record says that its old version is stale, so the read waits for the commit. |
| A large removal, `COPY`, and a large read of the copy | No reply | The copy inherited unmerged changes. Only a write registered a value for merging, and the read waited for that merge. | `COPY` registers the copy. [Stacked layers](stacked-layers.md) then removed most of the wait. |
| A large `MULTI` that restores a hash with an expired field, and reads it | The expired value | A fork deleted nothing, because its origin had already expired the shared keys. That misses what the fork writes itself. | A fork deletes expired data in the keys that it has written. That includes partly expired hashes, which it used to hide without a watermark. |

For the first, keeping the lock until the commit would have worked too. It would also have made every write of the
destination wait for one more commit.

The tests missed them for two reasons. Only values with thousands of elements reached forks and layers, and
the random workloads had small ones. And the history checker searched each key alone, which is valid only if no operation has two keys.

## Thresholds

| Way | Outcome |
|---|---|
| Large values in the random workloads | Not built. A seed would take seconds, and a failure would be unreadable. |
| Settings | Not built. About twenty options that no user should touch, each loaded from memory on a hot path. |
| A random answer at each injection point | Not built. A limit that differs between two calls describes no real system, and a retry would pass where the real one waits forever. |
| A named constant that tests derive from a seed and its name | Chosen. It has no state and no registry, and a new threshold changes no other one. The release build keeps the constant. |

One seed in eight keeps the production value of a threshold. The rest is spread over a test range that each
threshold names, because a range up to the production value would rarely be small enough for several thresholds at once.

## The checker

| Way | Outcome |
|---|---|
| Let each write append its ID to a list, which reveals the order | Not built. Every record group would lock that list, so nothing would run during a group, which is where the first bug is. |
| Invariants of a fixed workload, as in `tests/history/rollover.py` | Existed, and missed the bug: its reads are transactions, which never use the last committed version. |
| A model of each command | Not built. It would repeat the handlers. |
| Search for an order, with the production handlers on a plain database as the model | Chosen. Backtracking is the database's undo, and its digest identifies a state. The differential tests cover the handlers themselves. |

A history has three fresh keys and ends after 80 replies, with at most five writes in flight or of unknown outcome. A search
that exceeds a million states fails the test. The workload does no I/O, so the simulator and a socket client share it.

Wrong guesses:

- The first model had one clock that advanced along the order, and it rejected 8 of 600 seeds. In each, an operation that saw
  a key just before its deadline was ordered after one that began just after it, and that did not look at the key. A read of the last committed version
  precedes writes that executed earlier, and a waiting request keeps the time of its first clock sample. No promise excludes
  this: each operation's time lies between its request and its reply, and no reply shows a key that an earlier reply showed expired.
  The model now requires exactly that. So a client must not conclude from its own clock that writes under an expired lease have become
  visible. It has to read the lease. [A review](test-review.md) found that the effects of writes have to be compared too.
- The database's digest ignores the order of a list. The search therefore skipped valid orders, until the model added that order.
- Runs without faults were expected to find the deliberate bugs sooner. They were no faster, and were dropped. What helped was letting most blocks write one key only,
  so that their sources stay unlocked.
- The simulator defragmented constantly, and defragmentation also registers layered values for merging. That would have hidden the second bug,
  so half of the seeds now run without it.

## Results

The three fixes can be reverted as deliberate bugs. These are the first failing seeds, from seed 0, of the first version of the workload, which knew nothing specific about them:

| Bug | Seed | Reported as |
|---|---|---|
| `bug_read_version_before_group` | 48 | No valid order |
| `bug_skip_merge_of_copy` | 86 | A run that never becomes idle |
| `bug_keep_expired_data_in_fork` | 137 | No valid order |

With stacked layers, one unmerged layer no longer makes a request wait. The simulator therefore also checks at its end that every value with
changes is being merged. The workload [later](independent-check.md#deliberate-bugs-that-were-rarely-reached) gained a sequence for each of these bugs.

The checker found two further bugs, both also in 0.2.0:

- `MULTI`, `COPY a b`, a write of `a`, and a large command never completed. Its attempt on the worker was undone, the undo left changes in
  the layer of `a`, and the fork waited for their merge. Each retry did the same. Stacked layers fixed it.
- A token kept an error that had changed nothing, if the request had also stored a new script or deleted an expired key. One `OOM` from full log
  disks then answered every resend for the token's lifetime (1 of 2,000 seeds). Such writes are now marked as incidental.

On real processes, it crashed the first version of stacked layers within a second, in a hash function that assumed a plain base. The containers' own
model tests had passed.

## Two faults in 204,000 seeds

Both were faults of the product, and the checker is unchanged.

**A replica showed one deadline as passed and as not passed** (`ForwardingFaults.KeysOfOneSlot*`, seed 5245005). Two hashes had a field with the same deadline.
A script on a replica obtained its time before that deadline, and then waited. A read on the primary deleted one of the hashes after the deadline, and
such a deletion did not raise the watermark. The script then saw the deletion, but still counted the field of the other hash. The next sweep raises the watermark, which made this rare.

| Way | Outcome |
|---|---|
| The replica samples the clocks again after each record | Not built. Under constant writes, its reads would never execute. |
| A record that depends on a passed deadline raises the watermark | Chosen. It adds one effect to at most one record per millisecond, and needs no new format. It also covers `PEXPIREAT` with a past time. |

A fork cannot write the watermark, so a large command that itself set a deadline that had just passed did not raise it. No seed showed that case, which was [fixed later](fork-omits-watermark.md).

**A block never completed** (`SlotFaults.Keys*`, seeds 8210030 and 8245008). It alternated writes and `COPY` of one key. Each `COPY` added a layer,
which the undo of the attempt on the worker left in the value. The fork waited for their merge, and the next attempt added them again, until the request timed out.
Stacked layers had only raised the number of copies that the earlier bug of this kind needs. After a block has exceeded the work limit once, its further attempts
on the worker now end before the first command. They cannot be skipped, because they check the watches.
