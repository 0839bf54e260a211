# A heap test raced with jemalloc's background thread

**Found by** a run of CI: `Heap.OnlyBuffersInTheReservedPagesStayResident` counted 21 MiB of resident buffers, where it allows 9 MiB. With 24 processes on two cores, it failed 7 of 1,200 runs.

**Cause.** The test purges its arena and measures at once. With `MALLOC_CONF=background_thread:false`, it failed 0 of 1,500 runs, so jemalloc's background thread takes part.
Presumably that thread was preempted during its own purge of the arena, for which an explicit purge does not wait. A server's pages would then be released slightly later.

**Fix.** The test disables the background thread while it runs, and keeps its bounds. It then failed 0 of 2,400 runs under the same contention.
