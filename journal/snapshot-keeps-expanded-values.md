# A snapshot kept changed values expanded

**Found by** `test_commands_that_are_allowed_at_the_limit_expand_a_bounded_size`. After it had [moved to tmpfs](disk-stalls-in-tests.md), it failed in 23 of 30 runs, and then passed 23 in a row on a busier machine.

**Symptom.** While a pipeline of `HDEL` changed compressed hashes, another client's writes got `OOM`, and one replica dropped its copy for lack of memory.

**Wrong guesses.** A recent change of the store, a [late measurement](late-memory-pressure.md), and the rejection filter. A trace showed critical pressure and 1,200 passes of the compressor in 0.5 s that found nothing to compress.
The failing replica was always taking a snapshot. On a disk, that snapshot had usually ended before the pipeline began. The earlier failures of this test may have had this cause too.

**Cause.** A write expands its key before the snapshot learns of the change. The snapshot copies a value above 64 KiB later, in steps, and holds a reference until then. The compressor skips such a value.
A slot move did the same, and put smaller values into its queue expanded.

**Fix.** The snapshot writes the compressed entry from which the key was just expanded. A slot move, whose records hold no compressed value, keeps a copy of that entry, and expands it in its turn.

**Tests.** That test, and `CompressionTest.KeysThatChangeDuringASnapshotOrMoveAreCompressedAgain`, which takes 7 MB without the fix and may take 0.8 MB.

**Cost.** The first change of a key during a snapshot searches up to 64 recent expansions. A key that a script has opened before more than that is still copied in steps.
