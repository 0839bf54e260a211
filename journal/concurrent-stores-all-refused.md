# Concurrent large writes were all refused, although one would have fitted

**Found by** a run of the test suite on a loaded machine. In `test_concurrent_stores_cannot_fill_the_log_disks`, all six `SUNIONSTORE`s got `OOM`.

**Cause.** The estimate of a result's log space assumed that compression halves it. Each incompressible result reserved 19 MB of the 62 MB that were free, and needed 27 MB.
So three writes were admitted, or four if the members saw them in different orders. Each logged 9 MB before it asked for the rest. An aborted write frees nothing until the next snapshot,
and a snapshot of another shard took a further 12 MB meanwhile, so the oldest write's extension was refused too.

**Failed attempts to reproduce it.** 69 runs passed, 24 of them on two cores. With 25 ms between the sites, the writes last long enough to meet a snapshot, and 13 of 20 runs failed.

**Fix.** After 256 KiB of fragments, the estimate uses their measured compression, if that is worse than a half. The writes that do not fit are then refused before they have logged much.

**Test.** The same test also runs with 25 ms between the sites.

**Cost.** An incompressible result needs twice its memory on the log's disks. That is more than before if its memory far exceeds its encoded size.
