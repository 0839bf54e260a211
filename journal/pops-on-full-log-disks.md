# Pops could not drain a queue that had filled the log disks

**Found by** an independent model tester.

**Symptom.** Queues with elements of 0.9 and 1.5 MB fill the log disks. After a few pops through a router, every pop of that shard gets `OOM`, and the producers stay refused. A direct address drains the queues in 3 s, as a site address of 0.4.0 does.

**Cause.** A pop now [logs its element](replies-with-removed-data.md), so popping 1/64 of the shard uses up what it may log inside the headroom. Only a stored snapshot renews that allowance, and the headroom fits one only after up to half of the data is deleted.

| Option | Outcome |
|---|---|
| Do not count stored replies toward the allowance | Popping half of the data would log that half, and take the space of the snapshot. |
| Omit the reply on full disks, as before | A failover would again lose the element. |
| Let each replica repeat a read that gives the reply | The shard knows no commands, and scripts could not use it either. Not built. |
| Leave the removed elements out of the receipt | Chosen |

**Fix.** While the disks are full, the primary takes the removed elements from its undo log, and cuts them out of the finished receipt, which it treats as plain bytes. A replica reads the same elements before it applies the record, and puts them back.
So one [format](../docs/contributors/formats/records.md#abridged-receipts) serves both kinds of receipts and every protocol version, and a reply that lacks an element is simply logged whole. A large pop runs on the offload thread meanwhile, because the commit of a record group has no undo log of its elements.

**Cost.** A new record type, from cluster version 5 on. Until the upgrade is finalized, pops log their elements. A replica applies such a record outside its batch; that was not measured.
A record with several effects, as of a block with two pops, still logs its elements, and so do `SPOP` and `HGETDEL`.

**Tests.** With one shard on disks of 256 MiB, 126 of 129 elements of 900 kB stayed before the fix, and none of 130 afterwards. With 5 MB through a site address, it was 37 of 37 and none of 33.
`disk_space/pops_cannot_drain_full_disks`, and `ReplicaRestoresTheRemovedElementsThatFullDisksDoNotLog`. Some simulator seeds abridge every receipt, and find `bug_skip_abridged_receipt`.
