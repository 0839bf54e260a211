# A killed repair's late request changed a token

**Found by** a model review of [late-request-of-killed-import.md](late-request-of-killed-import.md), and then reproduced.

**Symptom.** A repair was killed while the network held its `TOKENSET`. A second repair undid the payment, and the request then brought the token back, so a resend was answered but not applied.
The request also replaced the token of a payment that a client had made meanwhile, and a late `TOKENDEL` invalidated a token that a second repair had restored.

**Cause.** A token is no key, so these requests had no watch.

**Fix.** They watch their slot's fence key, and each restore first ends all such watches in its shards with `TOKENSET ... FENCE`. A watch of the token alone would miss a second repair that finds no token to change.
With `IFDEADLINE`, a `TOKENSET` replaces only the token that the tool has read.

**Test.** `test_killed_repair_changes_no_later_token`.

**Cost.** One `WATCH` for each changed token, and one more round trip for each batch and each shard. A tool that is already running repeats one batch.
