# A repair restored a token with only some of its keys

**Found by** an independent model tester.

**Symptom.** A transaction increments two keys of different slots, and its token is in a third. Repairs with `--match` undo it, bring it back, and undo one key. The resend then incremented the other key again.

**Cause.** For an archived reference, the repair stores an invalidated token in the token's own slot. It had the reference's scope, which names only one slot's keys. The third repair found all of those repaired, and deleted the token.

**Fix.** That token names no key, so no repair of selected keys deletes it. It ends at its deadline, or when a repair restores the archived token. Adding a hash that matches no key would work too, but `--match` would then search the archive for that key.

**Test.** `test_token_that_a_reference_has_restored_survives_a_partial_repair`.

**Cost.** The resend keeps getting an error even if a later repair undoes the whole request.
