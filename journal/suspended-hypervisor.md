# Guests of one hypervisor confirmed a stale read

Found by an independent model tester of the documented limits.

## Symptom

A primary and its site's log node were suspended together, with stopped clocks. After a successor's write, the primary answered with the old value.

## Cause

Without `machine`, different boot IDs counted as independent clocks.

## Fix

A leader uses its confirmer only if the configuration sets `machine` for both nodes, and otherwise takes a quorum round. A log node reports
that in its status. `keelkv local` simulates separate machines, so it writes `machine` into its file.

## Tests

`LeaseRule.PreventsStaleRead/bug_trust_boot_id` and the script `suspended_hypervisor_allows_stale_read`.

## Cost

Without `machine`, and while the site's log node runs release 0.3, a read costs a round trip between sites, as with `log.read_mode = "quorum"`.
