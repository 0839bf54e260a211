# The cluster map and the controller

[status-exchange.md](status-exchange.md) supersedes the all-to-all status exchange described here.

## Problem

Something must remember which nodes exist, where copies and log members are, and who owns each slot,
and must repair that placement. It must survive a site's loss, and must not be on the path of reads,
writes or failover. A second consensus implementation was ruled out from the start.

## Where the map lives

| Option | Outcome |
|---|---|
| Keys in an ordinary shard, as first designed | Not built. The controller would parse keys back into structs, see uncommitted values and their undo, and need a worker's scheduling. |
| A bare log session whose records are typed map changes | Chosen. It reuses elections, member moves, forced recovery and snapshot storage. Changes apply only after their commit, one proposal at a time, so there is no undo. That limits it to one change per commit, a few hundred a second, and administration needs far fewer. |

The first version never trimmed that log, because a map change is about 100 bytes. A script that
sets ACL users in a loop makes it unbounded, though, so it got snapshots: the map encoded as one
ordinary record.

## The planner keeps no state

Every 250 ms, and 2 ms after an urgent report, the controller calls pure functions of the committed
map and the current view. They return map changes and idempotent commands. A new controller therefore
needs no recovery code, and a deposed one is harmless: its changes cannot commit, a handover names an
epoch, a slot move names an id that its source remembers, and a deleted shard's id is never reused.
The same functions run against a model cluster in unit tests, with random faults and requests.

The map only follows the facts that a log owns: slot ownership, and log membership.

## Decisions that changed

- **Deleting a shard** first had a state of its own, with the deletion tracked per log node. A dead
  log node would have held that state forever. Now the shard is erased at once, and the controller
  deletes any stored log whose id is allocated and absent.
- **Continuous rebalancing** was rejected on paper. It would undo `cluster failover` within seconds,
  and weights that follow the load could move 31 GB copies back and forth. Rebalancing runs while a
  flag is set: after a node is added, removed or replaced, and on request. Each transfer lowers the
  sum of load squared over capacity, so it ends.
- **A cancelled member move can still finish**, because nothing tells the primary to stop. If its
  destination had been removed meanwhile, the log would have stayed on a node that the map does not
  know, with two live members and no repair. Found by reading; the planner now moves it back.
- **When a starting node may trust its map.** "Caught up with one member" was the first rule. A
  restarted member can report an old commit position, so a deleted user could have logged in for a
  moment. A node now waits for a live leader's epoch, or for 2 s if the system log has none. That
  was not enough for users: see [cluster-wide-state.md](cluster-wide-state.md).
- That change broke `force-recover`, as its test showed: the shards were not yet known when the system
  shard was recovered. The fix exposed a worse fault. The command forced every shard without a
  primary, including one that was merely starting, where it could have discarded writes for nothing.
  It now selects only shards whose members can elect nobody.

Members that lag, and the choice of successors, are in [lagging-members.md](lagging-members.md).

## Status exchange

Each data node streams changes of its copies' status to every other one, so an idle node sends only
pings. `cluster status` first asks all nodes for fresh figures and waits up to 250 ms; without that,
they could be half a second old, which would mislead any script that writes and then looks.

That exchange is all to all. With 192 data nodes and 192 log nodes on virtual machines, it came to
about 3,000 packets a second per machine, and overloaded their network. The intervals now stretch in
proportion to the node count above 32. The number of connections is still quadratic, and the change
was not measured at that size.

With 512 idle shards, the controller's thread used 2.1% of a core against 0.7% on the other nodes
(shared machine, 10 s). Computing per-node totals in every step was the suspect, and is now done only
when something must move. On a dedicated machine the controller's whole process then used 0.3 to 0.8
percentage points more than the other two.
