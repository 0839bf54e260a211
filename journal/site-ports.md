# The ports and the topology of site addresses

## Problem

A stock client knows only its seed address, and then refreshes the topology from any node that it has heard of. So the site of a
client must follow from the address that it connects to, on every node that may ever serve it. An unchanged configuration file of version 0.2
had to work, and nodes of that version drop unknown fields of the cluster map.

## Where the ports are

Only the last option was built.

| Option | Objection |
|---|---|
| Choose the view by the client's source address | Needs a table of subnets, and fails behind NAT and on one machine. |
| One site port per copy, and direct ports as the fallback | A client that refreshes from the fallback gets the direct topology and never returns. |
| A new `site_port` range | No default is safe: the ports after the client range belong to the next node in a local cluster, and firewalls do not admit them. Every node must also learn the others' setting. |
| **Four blocks in the existing range** | The range is already reserved, checked for overlap, open in firewalls and in the cluster map. |

The price is that a node with site ports holds at most 128 copies by default instead of 512. Refusing more would have broken existing
clusters, so such a node closes its site ports instead. The node's own site has the second block, so that the seed has the same port number
in every site.

## Choosing the substitute

While a site's copy is down, the real primary is the fastest substitute. But nodes learn of a new primary at different times, and two of them would
redirect a client to each other. The election order comes from the cluster map, is equal on all nodes, and names the probable primary, so it decides.

Direct ports redirect to an unreachable copy when the node reaches no other, because the client may not be isolated. For a site's clients that
is usually wrong: they share the site's isolation, and would hang on a silent connection. So a gateway sends them away only if it
cannot reach its own site's other nodes either.

## Draining

node-redis fetches the topology after each `MOVED`, and destroys its connections to unlisted nodes with the requests on them. One shard's `MOVED` would thus
fail the requests of all other shards that return at the same time. Listing the former gateway as a replica does not help, because the client ignores replicas
by default. It therefore keeps one slot for a second, as a new shard does before it owns any ([keyless-commands.md](keyless-commands.md)).

A listed port that answered `DBSIZE` would count its shard twice, so it refuses commands without keys. That makes needless draining harmful, and
the port itself reports whether it has had clients. Two versions of that report were wrong, and tests found both. The periodic status was too
late for a copy that restarted within 250 ms. And a client that only fetched the topology in the second after a cluster's start made a port drain that had served nobody.

### Three stalls of node-redis at a shutdown

| Cause | Fix |
|---|---|
| A slow client with a single seed missed the 200 ms of redirections, and knew no other node. A test showed this once, on a loaded machine. | The node redirects for longer. No design helps an idle client with one seed, so the manual asks for several. |
| The drained port stayed listed until the process exited. node-redis connects to each newly listed port, retries that forever, and starts no other discovery meanwhile. | The port leaves the view a second before it closes. |
| The drained port redirected its one slot. node-redis ignores the address in `MOVED` and follows the topology, so it returned until its 16 redirections were used up. | The port serves that slot while it is listed. |

The last two were found by reading the client's source, after 25 restarts under four steady clients had shown nothing: those clients already knew the port, and none of their 40 keys was in a last slot.
With clients that connected continuously, each of three shutdowns left one to three of them waiting for good. After the fix, none of 5,365 did in five shutdowns.
A crash still has this window, for the few milliseconds between a topology and the connections that follow it.

## What the tests of forwarding found

The tests were written apart from the forwarding code.

| Test | Finding |
|---|---|
| The first request to another node | The node crashed: a channel that had moved to a worker had no version table. Two changes that each worked had met. |
| The existing command tests, through a gateway | A request above 256 KiB crashed the primary, and the gateway then resent it to each successor. A gateway repeats what a client would give up on, so a request that crashes one node takes down all three. |
| The same | `INFO` did not count clients that were blocked on a remote primary. |
