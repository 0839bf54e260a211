# Bug: a defragmentation pass never ended

| | |
|---|---|
| Symptom | About a minute after a bulk load of 31 GB for each shard, both workers of every data node stayed at 100% of a core, also on replicas without load. `keelkv_defragmenting_workers` stayed at 2. |
| Found by | The rehearsal for [the run of 2 TB](real-size-endpoints.md): background work took 9.5 of the 12 workers' cores during the audit. |
| Cause | A pass continues at the port after the last finished one, and keeps that index in 16 bits. Since 5b335e7e, the standalone endpoint has the index 65,535, so the increment wrapped to 0 and the pass began again. No release has that commit. |
| Why no test failed | The memory was reclaimed, which is all that the tests checked. A pinned, busy worker polls, so the benchmarks expect 100%. |
| Fix | A pass skips the ports that have no copy. The compression job's loop ends before it uses the wrapped index. |
| Test | `test_every_defragmentation_pass_ends` in `tests/integration/test_memory.py` |
| Cost | None |
