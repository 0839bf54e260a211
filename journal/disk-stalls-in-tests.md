# Two tests failed when the shared disk stalled

Found by repeating tests beside builds and other clusters, at a load average of 20 to 90 on 32 cores.

| Test | Symptom | Rate |
|---|---|---|
| `test_resharding_returns_no_error[glide]` | `TimeoutError` | 1 of 30 runs |
| `test_commands_that_are_allowed_at_the_limit_expand_a_bounded_size` | `UNCERTAIN` while it loaded its data | 1 of 30 runs |

**Cause.** The first guess was that GLIDE blocks its requests while the nodes disagree on the topology. Its log showed no such wait in three further failures. Two of them hit independent clusters in the same 0.1 s, twice.
A probe then synced one page every 10 ms, and timed a sleep. It recorded slow syncs, and no late wakeup, during the third failure and during that of the second test.
All three sites of a test share one disk, so no quorum avoids such a stall, and both errors are the documented answers to it.

**Fix.** Neither test concerns disks, so their clusters run on tmpfs, if the machine has one with `O_DIRECT` and 4 GiB free. Their limits, workloads and assertions are unchanged.

**The same mistake elsewhere.** Most tests that inject no fault treat any error reply as a failure. With the clusters on a file system that `fsfreeze` stopped for 2 s about every 7 s,
5 of 43 tests of transactions, diagnostics, large requests and full disks failed with `UNCERTAIN`. The suite also causes stalls itself, since each new cluster writes 192 MiB of zeros to its journals.
So tmpfs is now the default outside `tests/fault`, and the fault tests that accept no such error are marked `prefers_memory`. Those 43 tests and 57 others then passed with the same freezes of their temporary directory.
A longer `write_timeout` was rejected, because it would hide a stall that KeelKV itself causes. The cost is that these tests no longer meet a real disk's latency. The checked histories of crashes, partitions and damaged disks still do.

With such freezes about every 9 s, 8 of 136 remaining fault tests failed. Five had an `UNCERTAIN` write, and are now marked too. In three, a log node restarted while another was down, and then a node was silent for over 1 s before the next election.
That matches the [documented wait](unobserved-restart.md#cost) for the third member. `test_lost_commits.py` is marked for it. The other two are checked histories of crashes, which stay on the disk, since the stall must begin within a few hundred milliseconds of the restart.

**Not reproduced.** The setups of `log/frozen_snapshot_upload_blocks_trimming` and `topology/site_client_loops_on_reused_port` each failed once, and their output was not kept.
Each then passed 30 runs in a row under that load, and 16 and 100 runs with four and six clusters on two cores.
