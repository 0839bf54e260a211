# Bug: a resent XREAD with `$` skipped entries

**Found by** an independent model tester of clients and site addresses.

**Symptom.** A client of a site address that was blocked in `XREAD BLOCK 0 STREAMS events $` missed the entries that were added during a failover, and saw no error.

**Cause.** Only the primary knew to which ID it had resolved `$`. The gateway resent the client's bytes.

**Fix.** `kBlocked` carries the resolved command, which replaces the request in the gateway's buffer. Release 0.3 ignores that payload.

A request that no primary has reported as blocked needed [another fix](unreported-xread.md).

**Tests.** `tests/regression/clients/xread_dollar_resend_skips_entries.py` and `test_forwarding.py::test_resent_stream_reads_keep_their_positions`.

**Cost.** Each blocked `XREAD` returns its arguments to the gateway.

**Correction.** A second model tester showed that the first fix kept the ID of an `XADD` that never committed. The primary now reports such a command as blocked only after the state that it has read has committed (`xread_resend_keeps_id_of_lost_write.py`).
