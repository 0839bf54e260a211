# A token gave a script's reply to another user

Found by an independent model tester of limits and permissions.

## Symptom

A user who knew a token and its request got the stored reply of a script, with the value of a key that it may not read.

## Cause

The permissions of a script's commands are checked when they run, and a replay runs none.

## Fix

From token format 4 on, the fingerprint of a script or function includes the name of the user. Another user gets an
error, and nothing executes. Other requests declare their keys, so any permitted user may resend them.

## Tests

The regression test `token_replay_bypasses_script_permissions`.

## Cost

A script's resend must come from the same user. Tokens from before cluster version 3 keep the old rule until they
expire.

## What remains

A token of release 0.3 stores neither its user nor the keys that its script has read, so nothing tells its owner's resend from another user's.
Refusing the resends of all users with key patterns would take the first reply from their own retries. Until finalization, a token must also stay valid on release 0.3 after a rollback,
which rejects a fingerprint with the user. `security/token_of_previous_release_reveals_reply` is an expected failure.

Running the script again as the resending user and undoing it would not decide either: the first execution has changed the data, so the second can take a branch that skips the forbidden read.
