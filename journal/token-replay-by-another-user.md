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

A script's resend must come from the same user.

## Tokens of earlier releases

A token of release 0.3 stores neither its user nor the keys that its script has read, so nothing tells its owner's resend from another user's.
Release 0.4 therefore replayed it to anyone, so as not to take the first reply from an owner with key patterns. Such a token lives for up to 30 days after any upgrade.
Now only a user with access to all keys gets the reply. Every other user gets an error that says that the request was applied, and nothing executes, so no write is repeated.
`security/token_of_previous_release_reveals_reply` stores the bytes of a token of 0.3.0, and failed with release 0.4.0.

Running the script again as the resending user and undoing it would not decide either: the first execution has changed the data, so the second can take a branch that skips the forbidden read.
