# A late request of a finished import overwrote newer writes

Found by an independent model tester of backup and restore, and one of migration.

## Symptom

A `RESTORE ... REPLACE` that the network delayed for 15 s was repeated, the tool exited with status 0, and the first
request then overwrote a client's acknowledged write. In the same way, late pieces of a large value created its
temporary key again.

## Cause

The importer repeated a write of unknown outcome, and nothing stopped the first one. Closing a connection does not stop
bytes that have left.

## Fix

Each write is sent as `IDEMPOTENT token NOSTORE`, which is refused once the token is used, and stores nothing. The token
is per slot. After a write of unknown outcome, the client uses the tokens of the affected slots before it sends anything
else, and then takes new ones. The fence is in the log, so it also holds after a failover and behind a gateway.

Failing after a timeout would have ended every import whose primary loses power. An ordinary token for each key would
have cost 75 bytes for each key.

## Tests

The regression tests `late_restore_request_overwrites_writes` and `import_leaves_temporary_keys`, and
`test_late_request_of_an_import_changes_nothing`.

A later test found that `TOKENDEL` and `TOKENSET` lacked the fence: `late_token_deletion_repeats_payment`.
A later restore must not delete a fence: `test_restore_keeps_the_fences_of_an_earlier_one`.

## Cost

One SHA-256 and about 70 bytes of request for each key. No stored format changes, but `import` and `restore` refuse
nodes of release 0.3. A fence lasts 24 hours. A run that fails or is killed cannot fence its last requests;
[late-request-of-killed-import.md](late-request-of-killed-import.md) covers those.
