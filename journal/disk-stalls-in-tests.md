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

**Not reproduced.** The setups of `log/frozen_snapshot_upload_blocks_trimming` and `topology/site_client_loops_on_reused_port` each failed once, and their output was not kept.
Each then passed 30 runs in a row under that load, and 16 and 100 runs with four and six clusters on two cores.
