# A partition that rejects connections counted as an observation

Found by a model reviewer of the [rules for missed time](suspended-observer.md).

## Symptom

A proxy closed the connections of site c. Sites a and b stored 100 keys and stopped, and log-b1 restarted on a reverted machine. Sites b and c elected a primary without the keys.

## Cause

A connection that fails at once [continues an observation](unobserved-restart.md), because that is how a stopped process looks.

## Fix

A copy compares a member's elapsed-time clock across a reconnect. If it has lost over 1 s and 10% within one boot, all observations end except those on connections that have stayed open.

## What remains

A firewall's reset cannot be told from that of a stopped process. Behind one, a revert goes unnoticed if it rewinds the clock by less than that, or [not at all](resumed-memory-image.md#what-remains).

## Tests

`Suspension.RewoundClockEndsObservationBehindRejectingPartition`, with `bug_ignore_rewound_clock`, and the script `rejecting_partition_counts_as_observation`.

## Cost

None beyond that of a [suspended member](resumed-memory-image.md#cost), which now also applies while the missing site refuses connections.
