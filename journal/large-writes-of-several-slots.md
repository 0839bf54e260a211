# Bug: a large write with keys of several slots was lost in a resharding

| | |
|---|---|
| Symptom | On a cluster with one shard, an endpoint acknowledged a block with `INCR` and a large `ZUNIONSTORE` during `reshard`, and the increment was gone (5 of 5 runs). A repair skipped such a write. Its token had no deadline, so a whole restore dropped it, and after a partial repair its resend applied twice. |
| Found by | A model tester, on 0.5.0 |
| Cause | Record groups assumed one slot. The move and the repair tested only the group's first locked key, three places read the empty `slot` of the request, and a fork left other slots out of its token's scope. |
| Fix | `ForkKeys::get_pinned_slots()` names the slots that must not move, and both the move and the start of a fork use it. The token's slot comes from its name. A rebuild of selected slots takes all slots if a group crosses the selection, which also repairs from existing archives. A request that writes outside its token's slot pauses its shard like a script, which stores the token's references. A restore or repair gives a token without a deadline the longest lifetime; a second model tester saw that the repair still skipped it. |
| Tests | `LargeWriteMoveTest`, `test_restore_keeps_a_token_that_the_previous_release_left_without_a_deadline`, and `backup/repair_skips_large_write_of_several_slots`, `backup/restore_drops_token_of_several_slots` and `backup/repair_misjudges_token_of_several_slots`. `topology/reshard_loses_large_write_of_several_slots` depends on timing, and passed once on a busy machine without the fix. |
| Cost | A large write with keys of several slots and any move wait for each other. With a token and a write outside its slot, it pauses its shard, and may log at most 64 MiB. |

**Why all slots, and not only the locked ones.** The request's receipt belongs to its first slot, which it may only read. If that slot moved while the group was open,
the receipt would miss the export, and a resend would execute again on the new owner.

**Rejected: no fork for several slots.** That is one line, but every `ZUNIONSTORE` across slots would pause its shard, and fail above 64 MiB.

**Siblings.** No other code reads an empty `slot`, by a search for its dereferences. The sanitizer builds now define `_GLIBCXX_ASSERTIONS`, which aborts at such a read.
