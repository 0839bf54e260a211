# Two sites run, and the shard waits for the third (open)

[durable-witness.md](durable-witness.md#the-tie-breaker-was-removed-again) has a failed attempt to serve after the reboot.

Model testers reported these outages. Two scripts now reproduce them. In each, A is the missing member, B the one that comes back, and C the survivor.

## A hung log process restarts

In `restart_of_hung_member_stops_shard`, A is unreachable, B is paused for 3 s and then restarted, and no copy runs on another machine in B's site. Compare:

1. B hangs for 3 s, and restarts.
2. B is cut off from C and the copies for 3 s, and reaches A's site instead. They elect a leader and commit. A's site is cut off again, and B restarts on a reverted machine.

C, the copies and the new process of B receive the same messages at the same times in both runs, and all their clocks agree. A rule that serves in run 1 loses the commits of
run 2, which is `CopyThatWasCutOffHasNotObservedRestart`.

| Idea | Why it fails |
|---|---|
| A was excluded, so C is a sole source | Only B's tie-breaker knows that A and B have not bypassed C. With one, the shard does serve. |
| Take B's tie-breaker from C's site | The loss of C's site would then stop A and B, which is a more common outage |
| B records when it last ran, and so shows that it hung | The image of run 2 has the same record |
| The kernel of a hung process still accepts connections | So does a proxy in front of a partition |

## A site reboots

In `site_reboot_during_site_outage_stops_shard`, B reboots together with its tie-breaker. [stopped-log-clock.md](stopped-log-clock.md#two-sites-are-down-and-one-returns-rebooted)
and [member-exclusion.md](member-exclusion.md#what-stays-blocked) have the two runs that cannot be told apart, for this case and the related ones.

In all of them, `force-recover` loses nothing if nobody has restored a disk or a machine.
`status` says so, and names the member that cannot prove its log. `status_explains_restart_of_hung_member` and `status_explains_reboot_during_site_outage` follow that advice, and read the last write back.

## Review

An independent model reviewer could refute neither argument. A reboot leaves no memory or elapsed time that could date the disk.
For the hang, the machine's uptime is continuous, but so it is in run 2 if the hypervisor advances the clock or the image is under a second old. Trusting it would extend the
[known loss](resumed-memory-image.md#what-remains) to restarted processes, whose writes the guarantees keep. Only evidence from outside the image, such as a hypervisor's generation ID, could separate the runs.
