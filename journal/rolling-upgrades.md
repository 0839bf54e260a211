# Rolling upgrades and the cluster version

[version-floor.md](version-floor.md) supersedes the support for running beside releases 0.2 and 0.3.

## The problem

The upgrade from 0.1 to 0.2 stopped all three sites, because 0.2 spoke only wire protocol 3 and wrote its new formats
from its first second. Release 0.3 changes the protocol and the records again, and a live game cannot stop for that.

What 0.2 tolerates limits the design. It keeps an unknown key of the map's settings table, drops unknown Protobuf fields
when it rewrites a message, and aborts on an unknown kind of map change. Its log nodes and its backup process report no version.

## Where the version is stored

| Option | Verdict |
|---|---|
| A field of `ClusterRecord` | A 0.2 node that takes the map's snapshot would drop it. |
| A new kind of map change | A 0.2 node that reads it aborts in a loop, with no useful message. |
| An entry of the settings table | Chosen. It survives both releases, and needs no new map format. |

## Why finalization has two steps

The first design was one step: check that every node runs the new release, then commit the version. That has a race. The check
rests on status reports, so an operator can restart a node with 0.2 between the report and the commit. That node could then
win an election before any log node had heard of the new version, and lead without the rules that the new features rely on.

So the map first *requires* the version. Each data node that reads this refuses older peers, also on open connections, and passes the
requirement on with its status polls. A log node does the same, and stores it by writing its manifest as format 4, which 0.2 refuses to open.
The controller raises the version itself only when every log node reports that manifest as durable. From then on a 0.2 data node reaches no log,
and a 0.2 log node opens no directory with data in it. A node that loses the race is merely down until it is upgraded.

A new cluster gets both entries in its first record, since it has no older node that could hold a lease.

## Finding an old backup process

The backup process is in no map, and 0.2 sends no version in its requests. It does send its range of protocol versions in the
handshake, like every peer. Log nodes therefore report the peers whose latest handshake, within a minute, had an older protocol, and
finalization names them. The first version listed only open connections. Its test passed twice and then failed, because the backup connects anew for each round. A backup that is not running at that moment is refused later, with a message that says to upgrade it.

A restarted log node had forgotten those handshakes, so a finalization right after a rolling restart locked out a running old backup. Storing them would not help in an ordinary upgrade, where the log
nodes that saw them ran the backup's own release. Finalization therefore waits until one log node has been reachable for 35 s, which exceeds the longest interval of a backup. That costs nothing unless
it follows a restart at once. `backup/finalization_forgets_old_backup` tests it.

## What was checked

`tests/fault/test_upgrade.py` runs the real 0.2.0 executable. Under the game load and a recorded history, it upgrades six nodes one
at a time, takes snapshots, moves site b back and forward again, and finalizes. The first complete run checked 177,000 operations across ten restarts,
and no write had an unknown outcome. That was partly luck: the recorder keeps sending to every port, so under load some requests met a closing connection.
The test now requires that no reply is `UNCERTAIN`, and that the history is still linearizable if those requests count as never executed. A second test covers each refusal: an old node, an unreachable node, an old backup, an old log node on a
finalized directory, and an old data node after every node has rebooted.

The game load once had a write of unknown outcome too. Its generator followed `MOVED` one slot at a time, so it still sent to a node when that exited, 200 ms after
the handover. It now reloads the slot map after a redirect, as stock clients do. [graceful-stop.md](graceful-stop.md) fixes the server instead, and restores both checks.

`tests/released_formats/0.2.0.tar.xz` was written by that executable. It adds the results of large commands and a 1 MB value to the data of the earlier fixtures.

## Limits

Finalization needs every node. Letting it proceed without one site looks safe, because one old member is no quorum. But members move between a site's
log nodes, and nothing is gained by hurrying a step that the operator can take any day.

## In the simulator

A third of the seeds of each random-fault test start at cluster version 1, unless the workload needs gateways or early replies. Seven in ten of those finalize during the faults, and each data
node learns of it up to 3 s later. The draw has its own generator, so the other seeds keep their runs. 2,500 seeds of each log test and 500 of the shard and command tests passed. The simulated
nodes all run this release, so only `test_upgrade.py` checks the old executable.
