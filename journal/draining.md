# Draining, a site that returns, and the limit of the site ports

## Draining

**Problem.** After `failover --node` had emptied a site, the restart of another node sent all its primaries there. A machine that was down for
60 s of maintenance had its copies rebuilt elsewhere and moved back, and it served its site's clients until it stopped.

| Choice | Why, and what was rejected |
|---|---|
| One settings entry for each drained node | `add-node` replaces a `NodeRecord`, and nodes compare theirs with the configuration. An entry for a site would make `undrain --node` ambiguous, so a site stands for its present nodes. |
| The preferred nodes stay | `undrain` then restores the earlier placement without a rebalancing. |
| A drained copy campaigns last, but campaigns | Excluding it would make a shard unavailable although a current copy runs. If it wins by chance, the controller hands the shard on. |
| A node also announces that it is drained | At first only the map counted. After `undrain`, the substitute sent clients to a node whose map was older, and that sent them back: up to 35 redirections without a fault, and 979 while its log node hung. A gateway now returns only when both the map and its own status say so (`topology/undrain_causes_redirection_loop`). |
| `/ready` and the list of problems ignore it | A rolling restart waits for both. |
| The controller may stay on a drained node | Another node can look available and still be unable to win the system log. The role moves on SIGTERM. |

Release 0.4 would redirect clients back to a drained gateway and undo the handovers, so the command needs cluster version 4.

## The first node of a returning site took all its shards

After an outage longer than `replace_node_after`, every other node of the site was already overdue when the first one started. It went from 6 copies to 12 within 6 s, and they then moved back.

A node's silence now counts only from the moment since which some node of its site and role has been reachable. Counting from the *latest* return was rejected, because one flapping node or a rolling restart would postpone a replacement without limit.
A node that has never failed does not restart the time, so one that is added in place of a lost site receives the shards at once.

## A resharding closed every site address

Above a quarter of `client_port_count` copies, a node closes its site ports ([site-ports.md](site-ports.md)). `reshard` did that with exit code 0 and a clean `status`.

Removing the limit needs addresses that are not per copy, and was not attempted. `reshard` now refuses unless it gets `--close-site-addresses`, and places new shards on nodes with room in their blocks first.
The replacement of a failed node may still cross the limit, because a third copy matters more than a local gateway. `status` reports nodes without site ports while others have them; a cluster without any is taken to be intended.

**Tests.** `DrainTest.*`, `ReturningSite.*`, `SitePorts.*`, `tests/fault/test_drain.py`.

**Cost.** A node that is lost for good during its site's outage is replaced up to `replace_node_after` later. Building a topology looks up one setting for each copy.
