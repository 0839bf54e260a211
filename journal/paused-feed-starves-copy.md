# A copy stayed loading because each pause of its feed cost a round trip

**Found by** `test_site_sessions.py::test_random_faults[3-8]`, which failed in 1 of about 25 runs on a busy machine.

**Symptom.** A restarted copy loaded its snapshot and then stayed loading for the remaining minute. After outages of half a second, that workload's replica needed up to 8 s, and once over 13 s, while its LSN rose only a little faster than the primary's.

**Cause.** A slow record or a record group pauses the feed. That discarded the entries in flight, so the copy requested them again after every pause, while the primary pipelines such writes.
In the failed run, the log node of the copy's site had been wiped, so those requests probably went to another site. The test's low thresholds make pauses frequent; in production it takes a stream of large writes.

**Fix.** A paused session keeps up to 128 KiB of the entries in flight, and applies them before it starts the next feed. The same outages then took at most 1.1 s.

**Test.** `test_pause_of_the_feed_costs_no_round_trip`.

**Cost.** Up to 128 KiB for each paused copy.
