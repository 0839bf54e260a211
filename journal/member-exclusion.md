# A site and one more machine

## The problem

With site A unreachable, a reboot of the log node B stopped every shard until A returned, even with an intact
disk, while `/ready` said 200. The same happened if B rebooted far behind and a site failed during its
catch-up. B cannot prove that its disk is current, and C cannot know what A and B committed without it.

## Voting sooner after a reboot

B used to vote only once it had the epoch record of the reconfiguration that installed it, and so the whole
log. It needs only the records whose commit counted it. The leader knows the highest LSN that any
incarnation of B has acknowledged in its term, and sends that in `Lead`. The epoch history in the same
message shows B how far its log matches, so an intact disk votes without reading an entry.

The starting design also required everything from earlier terms. The Spin mutation that removed this rule
found no violation in 1.3 M states, and the reason is simple: the term's first epoch record has committed.
Either B acknowledged it, and the first rule covers all earlier records, or both other members hold them.
The rule was dropped. A damaged member still waits for the whole log, only so that an empty disk is not
reported as repaired.

## Excluding the unreachable member

| Option | Outcome |
|---|---|
| Write a marker at a clean shutdown | Rejected: an old copy of the disk has one too, and a power loss has none |
| Keep B's restart proof on other machines | Rejected: every acknowledgement would have to reach them, and an empty disk is not helped |
| Shrink the membership to B and C | Rejected: if C then fails and A returns, a majority is up and cannot elect |
| Exclude A, and have B cancel the exclusion at a tie-breaker process before it counts A | The starting design. It needs a service, two exchanges, and rules about when each answer was obtained. |
| The same, with the tie-breaker as the *candidate* | Chosen |

Only two kinds of election have no voting member in common: A with B, and C with a new incarnation of B. If
one shard copy alone may win either, it needs no messages to know of both, only one integer in its memory.
The duty also need not start with a promise. It starts with `Lead`, because C's right starts only once the
epoch record has committed, which B has synced after that `Lead`.

Writing the code showed a case that the model does not have. A new leader may announce a member's snapshot
as committed. If the excluded member received its epoch record, a later leader could commit and snapshot
that record without B ever following the exclusion, and C would gain its right all the same. The leader
therefore sends the excluded member no entries at all.

## What stays blocked

| Case | Counterexample |
|---|---|
| B reboots before the exclusion has committed: 20 ms and two round trips after a crash, and a second more after a site goes silent | A and B may have committed a record that C lacks, and B may have lost it |
| B's tie-breaker restarts too, or shares B's machine | While C was cut off, A returned, and the tie-breaker won with A and B and committed. Then A became unreachable and B was rolled back. C, B and the new process see exactly what they would see if nothing had happened. |
| B and C reboot together | Either may have been rolled back to an exclusion that has ended. Asking both tie-breakers might decide it, and was not modelled. |
| C fails, A returns, and the data node of B's tie-breaker is down | The tie-breaker may be running with C, and about to win with a new incarnation of B. **This case recovered before.** It lasts until that data node or C starts. |

## Checks

The first model let three elections overlap freely, and had not finished at 8 M states. Letting the first
election finish before the others start, and only B fail, left 2.8 M. Complete searches found no
violation with a restarting tie-breaker (11.9 M states), with either member failing and two tie-breakers
(19.2 M), with two excludable members (21.0 M) and with a reconfiguration (7.5 M). Two reboots of any members
exhausted 9 GB at 34 M states, without a violation up to there. Each of nine mutations is found.

The general simulator passed 3,000 seeds at once, which said little: they elected through a sole source 41
times. `DarkSiteFaults` keeps one site unreachable throughout, and its 2,400 seeds did so 4,644 times and bypassed an
exclusion 3,390 times, with no violation. It runs with the [evidence of later commits](lost-commits.md)
switched off, because that defense hides mistakes in the quorum rules: with it, the general faults needed
1,488 seeds to expose a member that votes right after a reboot, and without it these faults need 2.

The cost is one reconfiguration when a member leaves and one when it returns. In the simulator the longest
gap between writes stays below 5 ms.
