# A refilled shard ran a deleted function

Found by an independent model tester of cluster operations.

**Symptom.** A resharding emptied a shard, clients replaced a library, and a second resharding refilled the shard before it was deleted. A third of the calls ran the old library.

**Cause.** The topology does not list a shard without slots, so it missed the change. An import deleted only code that an earlier import had brought, and
dropped the new library because a function name was taken. `FUNCTION FLUSH` and `SCRIPT FLUSH` were missed in the same way.

**Fix.** At the first attempt of a move into a shard without slots, that shard deletes all its scripts and libraries and their versions, and takes the source's. The topology lists it only after that.

**Cost.** One record for each such move.

**Test.** `tests/regression/topology/refilled_shard_runs_deleted_function.py`.
