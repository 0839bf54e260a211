# The new limits refused deletions that free space

**Found by** an independent model tester of the fixes for [the memory limit](growth-at-the-memory-limit.md) and [full disks](writes-on-full-log-disks.md).

| Symptom | Cause | Fix |
|---|---|---|
| At the memory limit, `SREM` with a token got `OOM` for good, although all tokens had expired. | Only a request's own deletions returned the margin. | The used margin is at most the shard's growth above its least size at the limit. |
| `LPOP` or `XACK` with a token got `OOM` once a script had used up the first margin. | The second margin went by a command's flag. | It goes to every request that removes data and grows only by its token. |
| On full disks, one `DEL` of 12,000 keys was refused, although it would free 12 MB. | Its record of 0.6 MB needed a reservation, which full disks refuse. | A deletion that frees space may log 2 MiB without one. The error of a larger one asks for fewer elements. |

**Tests.** `expired_tokens_keep_memory_margin.py` and `large_deletion_is_refused_on_full_disks.py` in `tests/regression/guards`; `WriteLimitsTest.PopsWithTokensHaveTheirOwnMarginAndFreedMemoryReturnsIt`.

**Cost.** A `DEL` with over 2 MiB of names is still refused on full disks.
