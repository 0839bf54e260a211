# The migration's comparison stopped the import at an unchecked checkpoint

**Found by** CI, in `test_comparison_catches_expiry_on_the_target`. A model tester traced it: 15 of 197 runs failed on a loaded machine. With a site delay of 10 ms,
`test_migration_equals_native_replica` failed too, in 8 of 10 runs. The import printed "reloading: the deadlines of some hash fields were not checked".

**Cause.** The test stopped the import 40 ms after the first writes, and killed it later. A lagging import's checkpoint then still had unchecked fields, and a restart from such a
checkpoint reloads, as documented. The test forbids a reload, which would hide a difference. The product is right.

The run with the deliberate bug had a second defect: it never reached the comparison. The bug made a `RENAME` fail, and that error happened to match the expected pattern.

**Fix.** Before it stops the import, the test disables the source's active expiry, and waits for the acknowledgement of four markers in turn. Two passed the first trial, but do not suffice in general:
a check that is running delays the next one by a batch, each check ends only at the source's offset after its question, and a checkpoint commits with the following batch.

The random histories still run with the deliberate bug. A second run writes `SET ... PX 40` and `PERSIST` in transactions, which cannot fail on the target. It accepts only a difference that the comparison reports.

**Tests.** `tests/differential/test_migration_against_replica.py`. The three tests passed 20 of 20 runs at a load of 75 to 150 on 32 cores.
