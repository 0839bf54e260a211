# A replayed block confirmed AUTH without executing it

**Found by** an independent model tester of clients.

**Symptom.** On a direct address, the resend of a transaction with a token and `AUTH` returned `OK`, but the connection kept its previous user.

**Cause.** `AUTH` and `HELLO` are part of a token's fingerprint and stored reply, because they affect the block's later commands. The replay executed only the [omitted commands](token-block-with-connection-command.md).

**Fix.** The replay executes these two as well and skips their stored replies, as a gateway does. There is no cost.

**Test.** `clients/token_replay_confirms_auth_without_effect`.
