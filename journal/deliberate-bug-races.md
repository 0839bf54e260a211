# The runs with deliberate bugs depended on races

**Found by** a model tester, who measured the margin of each run of `make test-bugs` with shortened copies. All whole runs had passed, but a run that misses its bug fails CI. The product is right in every case.

| Deliberate bug | Race | Form now |
|---|---|---|
| `bug_skip_lease_check` | A read had to reach the resumed primary before it stepped down. One of the three rounds missed 4 of 8 times. | With a lease of 2 s, the recorder writes a key on the successor and reads it on the isolated primary. The checker must name that key. |
| `bug_skip_dirty_check`, `bug_commit_on_one_site` | A request had to fall into the 0.1 s between the isolation and the pause. | The same scenario sends two `SET ... NX GET` of one key to the isolated primary, and reads the key on the successor. |
| `bug_read_version_before_group`, `bug_keep_expired_data_in_fork` | 30 s of random operations. 3 s missed 6 of 8 and 3 of 8 times, which extrapolates to 6% of the whole runs for the first. | Runs of 10 s continue until the checker reports the bug, up to 30. This is still random. |
| A stale replica | An isolated replica had to stay listed for 0.5 s. | `bug_skip_record_on_replica` and `bug_omit_digest` keep the replicas stale. |
| `bug_keep_short_deadlines` | The writes had to precede a clock sample, and to execute within 0.12 s, in one of 20 attempts. | The log nodes are paused until the writes have executed, and the primary misses 0.8 s. The scenario also runs without the bug. |
| `bug_invalidate_before_commit` | One of ten delays had to be below 50 ms. | The push must arrive while two log nodes are paused. The lower bound of the delay without the bug remains as its own test. |

The isolated primary's scenario still has deadlines, of about 1.5 s for the lease and 3 s for the step-down, where the old one had 0.1 s or less.

**A failed attempt.** A `GET` of a key with an uncommitted write does not show `bug_skip_dirty_check`: another connection reads the committed version. Only a write that changes nothing returns the uncommitted value.

**A further race** showed in the run without a bug, once in its first 2 runs at a load of 100 on 32 cores. It chose the primary once and waited for 1,000 writes there, but the controller handed the shard back to its preferred node first. The wait now follows the primary.

**A wrong guess.** `bug_keep_short_deadlines` missed 2 of 10 attempts, so 20 attempts seemed safe. But the misses depend on the load: at 190, all 20 missed in 2 of 13 runs.
A first replacement let the primary miss 2 s, and it stepped down, as it must from 1 s on.

**Unchanged.** `bug_invalidate_before_reply` needs one stale entry and gets 31 to 40. The test of messages has three windows of 1.2 s, with a transaction every 2 ms.
