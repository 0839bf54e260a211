# A member move survives the loss of any site

This supersedes the last paragraph of [log-protocol.md](log-protocol.md), which accepted a window of "a few milliseconds".

## Problem

With two log nodes per site, site b went silent and `remove-node log-a1` began within 0.6 s. Several shards stopped until b
returned, although log-a1 was intact. The leader still held b's last status, so it proposed the move. Site c promised the new
membership, which disqualified log-a1, and log-a2 had never voted.

The window was therefore not milliseconds, but the second that it takes to notice a silent connection. A second window remains
when both other sites have promised and the leader's site is lost before the new member has synced the epoch record.

The simulator missed both because it required progress only after its faults had ended. `ToleratedFaults` now injects one
tolerated fault at a time, mostly within 20 ms of a proposed move, and requires every shard to commit within 3 s while it lasts.

## Options

| Option | Outcome |
|---|---|
| Propose only after a fresh round trip to both sites | Shrinks the first window, and closes neither |
| Undo the move: the winner installs log-a1 again | Unsafe on paper. Sites b and c can complete the move in a later epoch while log-a1 holds a membership that outranks it. |
| A joint phase in which both nodes acknowledge, as in Raft | Changes the commit rule and the lease rule, takes two reconfigurations, and needs the same undo when the new node dies |
| The former member votes for its site until the new one has voted | Chosen. Only elections change, and a move only goes forward. |

The new member names its *predecessor*. The two count as one voting member when both promise: the new one shows that nothing has
ever counted it, so the predecessor's log and lease are all that the site has contributed.

## What the first design got wrong

The first rule stopped there. It loses a commit when a stale leader proposes log-a2 as the successor of log-a1, after log-a1 was
replaced by log-a3 without hearing of it. The later proposal outranks log-a3, and log-a1 looks intact. So a node stores a predecessor
only if it knew exactly that node as the member, and every intact promiser has to confirm it. The same test keeps log-a1 from
promising for two successors. Spin finds a lost commit within 6,000 states when either is removed.

A further rule, that the winner drops a disputed predecessor from its `Lead`, turned out to be unnecessary: Spin found no violation
without it in 2.9 M states, because a member that learns of the predecessor that way votes only with the winner's whole log.

An election alone does not restore service. The last commits may be on the predecessor and in the lost site only, and the winner may
have applied them already, so that its buffer lacks them. The predecessor therefore receives the `Lead`, and the new member catches up from it.

## A move that had failed long ago

One of 4,000 further seeds with dark sites left a member excluded for good. It alone had promised a move before its site was cut off, and the
other two had elected a leader without that move. When it returned, every copy merged its proposal into the membership. The new node had rebooted
meanwhile, so the leader found no quorum for a readmission.

The first fix ignored such a proposal only while two other members voted, because its promiser refuses a candidate that ignores it. One of the next
8,000 seeds showed that this was too little: one of those two was wiped, the revived new node counted as a second damaged member, and nobody was elected.
A candidate now always drops the move, and its `Prepare` names the epoch of the election that lacked it. A node that has promised nothing since accepts,
as it would accept that epoch's `Lead`.

## What remains

- A leader names a predecessor only at cluster version 2. Moves during an unfinished upgrade behave as in 0.2.0.
- The predecessor must keep its incarnation. A reboot of either node during the switch, together with the loss of another site, is two faults.
- An election by all three members still counts the new one as its one damaged member when the predecessor is unreachable.
