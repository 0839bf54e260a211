# DBSIZE counted moved keys twice

Found by an independent model tester of cluster operations.

**Symptom.** `DBSIZE`, sent to all primaries within 6 ms, gave 4,134 of 4,000 keys. The last reply took 290 ms.

**Cause.** The target had permitted a freeze, and paused its commands without keys. The source then saw the client's read and delayed the freeze by 250 ms.
Its next request renewed the target's pause before the waiting `DBSIZE` had run. That ran after the move, when neither shard counted as being read.

**Fix.** A pause that the source has left unused for 125 ms is lifted instead of renewed, and a command that waited in it counts as a read of the target, which delays the move.
A unit test then showed a second path: a source that receives the permission late freezes at once. The target now refuses the waiting read in that case. `KEYS` and `SCAN` take the same path.

**Cost.** Such a move starts 250 ms later.

**Tests.** `PausedReadTest`, and `tests/regression/topology/dbsize_counts_moved_keys_twice.py`. `Resharding.CommandsWithoutKeysAgreeWithOneShard` now also checks fan-outs whose last reply a move has delayed.
