# A pipeline of large reads and writes never ended through a router

**Found by** an independent model tester: redis-py sent 200 pairs of `GET` and `SET` with values of 100 kB, and hung in 6 of 6 runs. An endpoint answered the same pipeline in 2 s.

**Cause.** redis-py reads no reply before it has sent everything. A write behind a large reply waits until the router acknowledges that reply, and the router takes no more while its client does not read.
The endpoint reads on for a client whose output is full, but this one had less than the 512 KiB that count as full. So it paused the input, and each side waited for the other.

**Fix.** Output beyond the router's window also counts as stalled while the connection waits for an acknowledgement. The endpoint then reads up to 512 MiB of requests, and applies its timeout of 10 s.
The first version counted any queued output. By reading, it would also have read that far ahead of a client that does read.

**Test.** `test_pipeline_of_large_reads_and_writes_is_accepted_before_its_replies_are_read`.

**Cost.** One more comparison for a connection with queued output.
