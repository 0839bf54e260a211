# Users and settings without stale views

## Problem

Users and `CONFIG SET` values live in the system log, and every data node acted on whatever part of
that log it had read. Two reports showed what that costs:

- `ACL SETUSER u` in one site and at once `ACL DELUSER u` in another returned 0 and left the user.
  Writes were a compare-and-set on the controller, but `DELUSER` looked at the local table first and
  sent nothing when the user was absent there.
- A restarted node accepted the password of its configuration file until it had read the map, and
  passed `KEELKV RESHARD` to a controller that checked nobody. An isolated node kept old users for good.

The earlier tests missed both because they polled: each waited "until the user propagates", which
is exactly the window in which the faults lie. The controller ran under no simulator.

## The siblings

| Found by reading | Wrong result |
|---|---|
| `ACL SETUSER u <password` validated against the local user | "does not exist" for a password that was just added |
| `AUTH`, `HELLO AUTH`, `ACL GETUSER`, `LIST`, `USERS`, `DRYRUN`, `CONFIG GET` | The state before an acknowledged change |
| `KEELKV SNAPSHOT`, `FAILOVER-*` | Authorized, and their shard looked up, in a stale map |
| A refusal by the controller needed no commit | A deposed controller could refuse from its old map |
| A request waited for a controller for up to 10 s after its permission check | A deleted administrator's queued `ACL SETUSER` could create it again |
| A node that applies `DELUSER u` and `SETUSER u` together never sees `u` absent | The old user's connections became the new user's |
| A connection is `default` without `AUTH` if that user has no password | One opened on a stale node stayed authenticated after the node caught up |
| `KEELKV` reported an unknown outcome as `ERR` | A script could take it for "not executed". It is now `UNCERTAIN`. |

No path resent a request that a controller might have proposed. The simulator now checks that.

## Changes

The controller authorizes the requester and applies the rules, both against the committed map. The
receiving node only hashes passwords. Keeping the compare-and-set, behind a confirmation of the local
map, would also have been linearizable, but it gave up after 20 conflicts, deleted several users one by
one, and could not order a request against the revocation of its sender.

## How a node knows that its users are current

| Option | Outcome |
|---|---|
| Ask the controller | Not built. Clients reconnect and send `AUTH` exactly when a site fails, and would wait for the controller's election. |
| Leases only; a change waits until every lease holder has applied it or its lease has ended | Not built. `AUTH` would trust one clock, and every change would take a whole lease after a node fails. |
| Copy the users into every shard's log | Not built. Revocation would be ordered with the data, but a change would need every shard to have a primary, and a node without copies would have no users. |
| A quorum read of the system log's members | Chosen. The node asks for their log ends, and has applied everything once it reaches the most recent end of two voting members. It needs no leader and no clock. |

`AUTH` and the commands that read or change cluster-wide state wait for a round that starts after they
arrive. Concurrent requests share a round. It costs one round trip to the nearest other site. A round waits
for an election only if the controller failed with a record in flight.

Commands on data cannot pay that. A round runs every second, and gives a lease of 10 s, which each
request compares with the time that the scheduler has read anyway. A connected node does not depend on
the lease: it gets changes from the log, and the reply to a change waits for every reachable node's workers.

### A stopped clock

A suspended VM can resume with its elapsed-time clock where it stopped, and so with most of its lease.
Each member's answer therefore carries that member's clock. If one has advanced more than the local
clock between two rounds, the lease is shortened by the difference. The member in the node's own site is
enough, so this works in an isolated site, and a closed connection starts a round at once. A member's clock
that jumps ahead costs one extra round. Until the first answer after such a suspension, existing connections can
still read from a replica and publish; only a round trip for each request would prevent that. A primary
needs its own shard's confirmation, and `AUTH` never relies on the lease.

## When the system log has no quorum

With the quorum read alone, two failed log nodes out of hundreds would have stopped every shard after
10 s. A node cannot tell that from its own isolation, so it needs other evidence. A change is
acknowledged only if the data nodes that have not applied it are no majority. A round that finds no log
quorum therefore asks the data nodes, and takes the highest position of a majority that spans two sites.

- A restarted node has forgotten what it applied, so it answers only after it has once reached the
  log's quorum. Without that rule the simulator finds a stale answer within 20 seeds.
- The price: while most data nodes are down, a change commits but gets `UNCERTAIN`.
- The limit: majorities are counted in each node's own map. If most data nodes are cut off together from
  the log, and the operator adds or removes enough nodes meanwhile, the two majorities no longer
  intersect. That needs failures in two sites at once.

## Replica reads on an isolated node

They used to continue for as long as the isolation lasted. They now end after 10 s, with `MOVED`, also on
a cluster without passwords, since the node cannot know whether one was set. The alternatives were a round
trip between sites for each replica read, which removes the reason to read from a replica, or no bound, which
lets a revoked user read everything up to the isolation for good. During those 10 s the node receives
no new data, so a revoked user sees only what it was allowed to see before. A shorter lease would
turn a stalled control thread into an outage; 10 s is ten missed rounds. A change of users is
[now acknowledged only after that time](independent-check.md#decisions-on-those-caveats).

## The credential for recovery

`cluster status` and `force-recover` must work when nothing can be confirmed.

| Option | Outcome |
|---|---|
| Always `password_file` | Rejected. It is the password that was replaced, perhaps because it leaked, and a forced recovery discards writes. |
| A new secret in the configuration | Rejected. Existing clusters would find out during an outage that they have none. |
| The newest users that the node can read | Chosen. `password_file` counts only until the node has read a stored `default`. |

`AUTH` never succeeds unconfirmed, so the command line sends `KEELKV AUTH`, which does. Such a
connection can diagnose and recover the system shard. Its password is checked again against each later
table, until one is confirmed. Plain Valkey semantics stay for confirmed connections: removing a password
or `off` does not close them, or no password could be rotated without an outage.

## Tests

`SystemShard` and `ClientAuthorization` perform no I/O, and run on the simulator's production log, with
its faults, late and lost requests, stale views of the controller, and suspensions that stop a clock.
Every answer is compared with a sequential model. 5,000 seeds passed, with 507,993 changes, 215,340 reads
of users or settings and 845,144 accesses to data checked. The model does not cover forced recovery.

Each of ten deliberate bugs is found within 80 seeds, from four starting points. That took three attempts:

- Keeping a connection that authenticated with a revoked password needed 688 seeds, because clients drew
  passwords that a stale node did not know yet. They now also try what the node still accepts.
- Acknowledging a change that only a minority has applied was rare until half of the partitions
  cut off all data nodes but one.
- An answer without a commit, from a deposed controller, produced no wrong reply in a minute of seeds: the
  sender's own confirmation almost always fails first. The checker now requires a commit of its own for each answer.

An eleventh bug let a request join a round that was already running. A 15 s search did not expose it,
probably because the reply to a change waits for the reachable nodes. The rule stays, without that test.

The latency that a round adds to `AUTH` was not measured on an idle machine.
