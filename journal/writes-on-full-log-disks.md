# Writes on full log disks took the space that recovery needs

**Found by** independent model testers of limits and of the documented caveats.

**Symptom.** After `SET` got `OOM`, other records filled the disks until no snapshot fitted and even `FLUSHALL` got `UNCERTAIN`.

| Cause | Fix |
|---|---|
| `EVAL` and `SCRIPT LOAD` stored their script, and a read stored its reply in a token, at every space level. | `EVAL` keeps the script in its cache. The others get `OOM`, as does any request that is measured to add over 4 KiB. |
| A large record outside a record group, such as a `SET` of 30 MB, reserved no space. | Every slow request that logs over 512 KiB reserves it on two members. |
| Deletions and expiry went on inside the snapshot's headroom. A key that is mostly name logs more than it frees. | Inside the headroom, such records share an allowance of 1/64 of the shard's memory for each snapshot. It replaces the allowance of 50,000 records of any size. A deletion that removes twice what it logs is not limited. |
| The backlog could exceed the last free space. | It is at most 256 KiB while the disks are full. |

Refusing every deletion inside the headroom would be simpler, but if something else has filled the disk, only deletions can make the snapshot fit.
`FLUSHTOKENS`, `SCRIPT FLUSH` and `FUNCTION FLUSH` are now admitted like `FLUSHALL`, which does not remove their data.

**Tests.** `full_log_disks_admit_scripts_and_tokens.py`, `concurrent_large_sets_fill_log_disks.py` and `expiry_on_full_log_disks_stops_cluster.py` in `tests/regression/guards`;
`tests/regression/disk_space/deletions_exhaust_disk_reserve.py`; `tests/unit/server/write_limits_test.cc`; `ExpiryTest.FullLogDefersTheDeletionsThatFreeNoDiskSpace`.

**Cost.** A write above 512 KiB that is not a record group waits one more round trip, during which its shard is paused, and is refused on full disks. There, small keys are deleted at the pace of the snapshots.

**What remains.** A read that names an expired key still logs its deletion, at every level.
