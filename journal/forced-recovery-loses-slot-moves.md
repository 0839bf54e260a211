# A forced recovery left slots with two owners or none

Found by an independent model tester of the log and forced recovery.

## Symptoms

One member of a shard missed a resharding, and the shard was later forced to continue from it. A source owned the moved slots again, so two primaries
acknowledged writes to one key. A target had lost them, so they had no owner for good. `status` reported neither.

## Cause

Ownership is in each shard's log, and the controller compared it with the map only at the end of a move.

## Fix

- **A shard does not serve a slot that a more recent map gives away.** The map is more recent if its `next_move_id` exceeds the shard's last
  move and the slot is not moving. The check is in `Router`, so it holds from the first request after the election.
  That was not enough if both the map and the source were rolled back: a second model tester lost writes that the source had acknowledged before the repair. So the topology also takes the slots of a reachable shard with a later move.
- **The controller reconciles** (`planning/slot_repair.cc`), once every shard has a primary and the map has not changed for 2 s. The map first follows
  the shards, because it can be the side that was rolled back, and moves that cannot end are erased. `CorrectSlots` then drops a slot that another
  primary owns, or grants one that every primary denies. A primary ignores it if it has finished another move since its report.
- A shard whose slots differ from the map's takes part in no move. At first it did, and a move back to it made it serve the slots that it had yet to drop.
- No move starts while a shard knows a move ID that the map would use again, and no shard is deleted while its primary owns slots.
- If the map has lost a whole shard, its slots get no new owner, its ID is not reused, and `status` names its log.
  A third model tester lost the shard's log nodes from the map too, so each data node also asks the log nodes that only its configuration file has.
- That tester also lost 12 of 41 later writes while the target's log nodes were down, because a shard that could not report counted as having no later move.
  The map now records its forced recovery, and until every shard has reported, `check_slot_recipients()` refuses to force a shard beside one without a reachable log.
  A fourth model tester passed that check with an empty and a stale member, so the tool refuses `--shard` beside a shard that has no primary and an unreachable member.
- If the recovered map had an open move, the repair raised `next_move_id` but kept that move. Its source then served the slots for 2 s, and 220 of 569 writes were deleted.
  A move is now erased in the same record if its target, or another owner of its slots, has finished a later one.

Setting ownership from the map alone was rejected, because the map lags and can be rolled back.

Later fixes cover [a target that is still loading](recovered-source-serves-early.md) and [added or removed shards](recovered-map-has-other-shards.md).

## Cost

One lookup in the topology for each request with a key. A primary of release 0.3 gets no `CorrectSlots`, so its slots stay unserved until its node is upgraded.
At first the command waited for finalization, and 12 of 60 writes failed until then (`unfinalized_recovery_of_move_target_leaves_slots_unserved`).

## Tests

`LostSlotMoves` in `tests/unit/control/planner_test.cc`, and in `tests/regression/log`: `slot_repair_deletes_writes_after_recovery`, `slot_repair_deletes_writes_while_target_was_down`,
`slot_repair_deletes_writes_while_target_lacks_quorum`, `slot_repair_deletes_writes_of_reopened_move`, `forced_recovery_hides_shard_on_added_log_nodes`, `forced_recovery_of_move_source_gives_slots_two_owners`
and `forced_recovery_of_move_target_leaves_slots_unserved`.
