# A failover that waited a second for the silent site

## Problem

On separate machines, site a was cut off twice under load. The first failover took 0.15 s and the second 1.15 s, in version 0.2 as well.
An idle cluster on the same machines took 0.15 s both times.

The first suspects were the adaptive lease, and the election's distrust of a member that has just reconnected, which also lasts a second. The clue was that
a log node reported the loss of its connection to another log node, which it has only after a catch-up.

Under load, one surviving member can lack the last records that the other has committed. The successor has already applied and dropped them, so that member must
fetch them from a peer before the epoch record can commit. It asked the peers in a fixed order, with a timeout of 1 s. After a cluster's start it has no connection to the
silent peer, and moves on at once. Every benchmark and simulator scenario of a silent site used a fresh cluster, or cut all paths at the same instant.

## Options

Only the last was built.

| Option | Objection |
|---|---|
| Ask the leader's site first | The member that lags can be in the leader's own site. |
| Ask both peers at once | The live peer may have no connection yet, so a timer is needed anyway. |
| Keep applied entries in every replica's memory | Costs a copy of every entry, for a rare case. |
| **Timeouts of 10, 40 and 160 ms for a voting member that lacks at most 10,000 records** | A slow peer can be asked up to three more times. A late result is still used. |

In the simulator, with a lease of 300 ms, the outage fell from 1,330 to 339 ms (`catch_up_test.cc`).
