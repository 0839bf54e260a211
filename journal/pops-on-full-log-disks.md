# Pops cannot drain a queue that has filled the log disks (open)

**Found by** an independent model tester.

**Symptom.** Queues with elements of 0.9 and 1.5 MB fill the log disks. After a few pops through a router, every pop of that shard gets `OOM`, and the producers stay refused. A direct address drains the queues in 3 s, as a site address of 0.4.0 does.

**Cause.** A pop now [logs its element](replies-with-removed-data.md), so popping 1/64 of the shard uses up what it may log inside the headroom. Only a stored snapshot renews that allowance, and the headroom fits one only after up to half of the data is deleted.

| Option | Why it was not chosen |
|---|---|
| Do not count stored replies toward the allowance | Popping half of the data would log that half, and take the space of the snapshot. |
| Omit the reply on full disks, as before | A failover would again lose the element. A refusal loses nothing, and `LTRIM` still works. |
| Let the receipt name the element instead of containing it | It would end the outage, but needs a new stored format, and each replica must rebuild the reply. It was not built. |

**Test.** `disk_space/pops_cannot_drain_full_disks` is an expected failure that depends on the time of the last snapshot. With elements of 1.5 MB on disks of 256 MiB it drained in two runs, and on disks of 1 GiB it stopped with 72 of 362 elements left.
