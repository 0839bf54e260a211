# Bug: parts of transactions escaped the throttle of a slot move

| | |
|---|---|
| Symptom | Beside 16 writers of 100 kB values, a move of 8 MB never ended, and its backlog took the source from 96 to 467 MiB. |
| Found by | A model tester, before any release |
| Cause | The shard admitted `PREPARE` by the slot of its first key only. |
| Fix | The part admits the slot of each key that it may write, and of its token, as the home does. While it waits, the lock hold timeout frees the other parts. |
| Tests | `topology/parts_escape_move_throttle`, and `MoveThrottlesEveryKeyOfAPart` with `bug_part_ignores_move_throttle` |
