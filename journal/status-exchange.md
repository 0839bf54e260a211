# Status exchange without all-to-all traffic

## Problem

Every data node sent its status to every other, polled every log node, and pinged all of them. On 384 machines
that was a visible load ([scale-out.md](scale-out.md)), so the intervals were stretched with the node count. At
400 nodes that made the failure timeout 15.6 s instead of 1.2 s, and status 3.25 s old.

## Who needs what

| Data | Changes | Needed by |
|---|---|---|
| Roles, epochs, shutdown, a full memory | Rarely | Every data node, at once |
| Reachability | Rarely, but detecting silence takes periodic traffic | Every data node, as a hint for routing |
| Free memory | Slowly | The nodes that share a shard |
| LSNs, sizes, rates, delays, disks | Always | The controller, and an operator's command |

## Options

Only the last was built.

| Option | Objection |
|---|---|
| The controller collects and distributes everything | Routes would stop changing while the system log has no leader, and a site failure takes out both at once |
| Gossip | A new primary would take several rounds to become known, and detection time grows with log N |
| Monitor only the nodes that share a shard | The others never learn of a failure, and the traffic grows with the copies per node |
| Send rare changes directly to all, and periodic ones to one observer per site | Chosen |

The links between all pairs stay open and carry nothing periodic. They already carry Pub/Sub and changes of
users, and a new primary reaches every node in one hop, through no third party.

The first reachable data node of each site is its observer, which needs no election: two observers only cost
traffic. These nodes also have the first three ranks in the controller's election. Any other node that
becomes the controller subscribes to everything, and plans nothing until it has the answers.

An observer reports a failure only to its own site, which shares its view of a partition. The receiver
believes the report at once and asks the node itself, so a wrong report lasts one round trip. Waiting for its
own timeout first would have doubled the detection time. A node that loses its observer checks all its links.
It also checks one link a second in turn, for failures that concern only that pair.

## Results

`status_exchange_test.cc` runs the production exchange over modelled links, with every shard under load. Traffic
is what the busiest node of its kind sends and receives, pings included. The model's copy status omits the
log members, so real messages are larger.

| Nodes, shards | Silent node known to all | Silent site | Data node, messages/s | Log node | Observer |
|---|---|---|---|---|---|
| 6, 8 | 1.15 s | 1.30 s | All are observers | 14 | 30 |
| 12, 16 | 1.45 s | 1.45 s | 18 | 16 | 62 |
| 48, 64 | 1.45 s | 1.50 s | 19 | 16 | 241 |
| 402, 512 | 1.45 s | 1.55 s | 19 | 17 | 2,001 (167 kB/s) |

The timeout is 1.2 to 1.5 s at any size, depending on the phase of the idle check, and the test looks every 50 ms.

## What still grows

- The three observers' traffic, by five messages a second per node. The controller has to see every shard.
- The system log's three members have every data node as a watcher.
- A node that is cut off alone needs two timeouts to find that it reaches nobody. So does a failure that
  coincides with that of the site's observer.
- A link that fails for one pair alone, and is not used, is found after up to one second per node.
