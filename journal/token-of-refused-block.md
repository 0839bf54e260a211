# The token of a block stored a script's refusal

**Found by** an independent model tester of the data store.

**Symptom.** `MULTI`, `IDEMPOTENT`, `EVAL`, `EXEC` got `OOM` inside its reply. The resend got `DUPLICATE` and that error, so the payment was never made.

**Cause.** Inside a block, only `NOSCRIPT` left the token unused.

**Fix.** So do `OOM`, `MIGRATING`, a missing function and a script's ACL failure, if the block has written nothing.

**Tests.** `tests/regression/store/token_of_block_stores_oom_refusal.py`, `WriteLimitsTest.RefusedScriptLeavesTheTokenOfItsBlockUnused`.

**Cost.** None.
