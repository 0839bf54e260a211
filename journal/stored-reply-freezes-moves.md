# One stored large reply froze every slot move for seconds

**Found by** a model tester.

**Symptom.** A standalone router was paused before it had acknowledged a pop of 60 MiB. Each move of that shard's other slots then froze them for about 4 s instead of 10 to 19 ms, and their writes got `UNAVAILABLE`.

**Cause.** A request of a standalone endpoint is ordered with all slots, so every move exported its receipt with the whole reply, during the freeze. The source also repeated that message every 100 ms.

**Fix.** A resend goes to the owner of its own slot, so another shard needs only the receipt's header. From cluster version 5 on, an export leaves out the replies above 4 KiB of other slots, and an import completes such a receipt when its slot follows.
The source repeats the message less often the larger it is.

**Cost.** The move of the reply's own slot still carries it during the freeze. Sending it with the slot's data was not tried.

**Tests.** `MoveCarriesOnlyTheLargeRepliesOfItsSlots` and `topology/stored_large_reply_freezes_moves`. The model finds `BUG_KEEP_RECEIPT_WITHOUT_REPLY`.
