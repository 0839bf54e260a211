# A repair misjudged which keys a token had written

Found by an independent model tester of backup and restore.

## Symptom

After a `--match` repair of 150,000 keys, five payments to other keys applied twice. A repair of a key that a script had
written without declaring it confirmed the undone payment, or paid another key twice. The token of a key that had been
created and deleted stayed.

## Cause

The scope of a token was a 32-bit hash of each declared key, and the repair knew only the keys that existed at `--time`
or at present.

## Fix

Token format 4 has 64-bit hashes, which fit into the same allocation, and the scope comes from the request's effects. A
pattern's match with a token of format 3 only invalidates it. `--key` always selects its hash, and `--match` also takes
the names of the keys that the archived log changes after `--time`.

Storing the names would also cover a key that was created and deleted outside the archive, but a token would take 90
bytes or more instead of 75. A repair with `--match` therefore invalidates a token if the archive lacks its request, and one of
its keys is neither in the cluster nor in the archive (`pattern_repair_keeps_token_of_unarchived_key`). The archive's names keep the
resends of other players' deletions working (`test_pattern_repair_keeps_the_tokens_of_other_keys_that_it_can_name`). The cost is an
error for the resend of an unarchived request on an unselected key that was short-lived or never existed. With unarchived tokens, the
repair also scans all key names, and may read the archive once more.

A script can also write keys of other slots, whose repair does not read the token's slot. Each such slot now gets a reference
to the token, through which the repair invalidates it. `repair_keeps_token_of_another_slot` and
`test_token_of_a_script_follows_its_key_in_another_slot` test that.

The first version of that aborted the primary for a large command with a token, whose effects name a temporary key of any slot.
The simulator found it. Such names are now left out: `test_token_of_a_large_result_names_only_its_destination`.

## Tests

The regression tests `repair_deletes_tokens_of_other_keys`, `repair_misjudges_script_tokens` and
`repair_keeps_token_of_deleted_key`, and in `test_key_repair.py`,
`test_token_of_a_key_that_was_created_and_deleted_is_removed` and
`test_tokens_of_release_0_3_are_deleted_only_if_their_match_is_certain`.

## Cost

Format 4 is written from cluster version 3 on, and has 4 more bytes for each key and for the tag. A request with a token
decodes its effects once. `--match` reads the log after `--time`.

**A regression of this fix.** CI found that a large command with a token aborted its primary. A fork renames its result from a temporary name in an arbitrary slot, which looked like a write to another slot, and the fork had no lock for that reference. A fork now ignores other slots. `test_token_that_is_resent_during_the_command_applies_it_once` and `SlotFaults` show it.
