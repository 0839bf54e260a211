# A restore decided on tokens and keys separately

Found by an independent model tester of backup and restore, and one of the tools.

## Symptom

A payment during a repair kept its key and lost its token, so its resend paid twice. So did an earlier payment if the
tool's clock was ahead. A whole restore that was interrupted and repeated kept the tokens of undone writes.

## Cause

The keys to delete were listed before the tokens. The tool's clock decided whether an archived token or key had expired.
A whole restore deleted the token of a key that the archive lacked only if the cluster was empty.

## Fix

The tool lists the tokens, replaces the keys, lists the keys, invalidates the tokens, deletes the new keys, and then
deletes the tokens. A selected key that exists on neither side counts as repaired. A token that has appeared meanwhile
and names an overwritten key is invalidated, because its write may have come before or after. A live token is the
archived one if their deadlines are equal, and the server ignores an expired `TOKENSET`, so no clock is needed.
`TOKENDEL ... IFDEADLINE` makes a late deletion harmless.

## Tests

The regression tests `payment_during_repair_applies_twice`, `repair_with_clock_ahead_pays_twice`,
`restore_with_clock_ahead_drops_tokens` and `repeated_restore_keeps_undone_tokens`, and
`test_write_that_a_running_repair_undoes_is_not_confirmed_again`.

## Cost

A repair scans the keys and the tokens twice. `restore --replace` scans the keys if the cluster has later tokens. The
tool refuses nodes of release 0.3 before it writes.
