# Bug: a deposed primary timed out blocked commands with nil

**Found by** an independent model tester of recorded histories.

**Symptom.** After its site was isolated, a former primary answered `BLPOP` and `XREAD BLOCK` with nil, for timeouts up to 0.95 s after the new primary had filled the key.

**Cause.** The reply gate accepts any confirmation of the leadership from after a request's arrival. A timeout states that the key is empty at a much later time.

**Fix.** The gate forgets the arrival when a blocked command is retried or unblocked, and when a delegated one such as `WAIT` ends. That also covers the reads that are pipelined behind them.

**Test.** `tests/regression/clients/deposed_primary_times_out_blocked_read.py`.

**Cost.** Without a valid lease, such a reply waits for one confirmation round.
