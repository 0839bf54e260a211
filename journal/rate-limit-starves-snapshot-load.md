# A low rebuild rate made snapshot loads fail

Found by a regression script that sets `max_rebuild_size_per_second` to 1 MiB.

**Symptom.** Three nodes that read one snapshot of 8 MB restarted their transfers for over a minute, with "no response in 2 s".

**Cause.** The read of the snapshot's index queued behind the rate-limited sections, and its request has a short timeout.

**Fix.** The index is read without the limit.

**Cost.** Indexes do not count toward the limit.

**Tests.** `log/rate_limit_starves_snapshot_load`.
