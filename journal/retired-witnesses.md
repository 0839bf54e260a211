# Retired log nodes blocked an election

Found by an independent model tester of the log and forced recovery.

## Symptom

Log nodes of two sites had been removed and stopped. After a reboot with one lost disk, the election waited for them.

## Cause

The witnesses included every log node of the configuration file as it was at the data node's start.

## Fix

A data node forgets a configured log node once it has seen it leave the map. One that it has never seen in the map stays a witness, because the map may be rolled back.

## Tests

`Witnesses.*` in the simulator, with a deliberate bug for each half of the rule, and the script `retired_log_nodes_block_election`.

## Cost

None. A data node that starts with retired nodes in its file still asks them.
