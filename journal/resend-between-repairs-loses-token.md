# A repair deleted the token of a write that it had brought back

**Found by** an independent model tester.

**Symptom.** A repair undoes a write, the client resends it, and a second repair returns to a time after the original write. The next resend applied the write again.

**Cause.** The repair restores some archived tokens with `TOKENSET ... NX`, which does nothing while the resend's token has that name. It then deleted the resend's token, whose write it had undone, so none was left.
That happened with `--match` if the token's slot had no selected key, and with any selection if the archived reply exceeded 32 MiB.

**Fix.** The repair records the names that it sends with `NX`, and only invalidates a later token with such a name. The resend gets an error.
Restoring the archived tokens of every slot would return the reply, but depends on the order of the slots, because the selected keys of a slot are known only once it is rebuilt. It would also miss the large reply.

**Tests.** `test_resend_between_pattern_repairs_keeps_a_token` and `test_resend_between_repairs_keeps_a_token_with_a_large_reply`.

**Cost.** The tool stores one 8-byte hash for each such token.
