# A token's block with CLIENT SETNAME could not be resent to another address

Suspected by an independent model tester, and then reproduced.

**Symptom.** Such a block that had run on a direct address was refused as "a different request" on a site address, and the reverse. On a direct address, the resend returned `OK` for `CLIENT SETNAME` and left the new connection without a name.

**Cause.** A gateway keeps connection commands to itself, so the primary's fingerprint and stored reply included them only for direct clients.

**Fix.** Token format 4 leaves out the commands that concern only their connection, and a resend executes them on either address.
Administrative commands such as `CLIENT KILL` stay in the fingerprint of a direct client, so that its resend does not repeat them.

**Cost.** The resend gets fresh replies for commands such as `CLIENT ID`. Tokens from before cluster version 3 keep the old rule.

**Test.** `tests/regression/clients/token_block_resent_to_other_address_is_refused.py`.

**What remains.** A block with an administrative command is therefore still refused when it is resent between the two kinds of address. Nothing is executed.
Leaving those commands out too would make a direct resend repeat `CLIENT KILL`, and a token from a site address has no replies for them. `token_block_with_admin_command_is_refused.py` is an expected failure.
