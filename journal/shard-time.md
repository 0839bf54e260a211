# Shard time: no single wall clock decides an answer

## The problem

Expiry, tokens, stream IDs and entry timestamps used the primary's wall clock. Setting that clock one
hour ahead for half a second deleted a 30-minute session for good, and a resent token applied twice. A
replica had the opposite fault: it showed a key until the log deleted it, so an isolated one showed a
one-second session 30 seconds later.

Earlier tests missed both. No test changed the clock of a real process. The simulator did shift wall
clocks, but its checker asked only that an expired key stays gone, not that it expires at the right
time, and it accepted anything from a replica. The documentation listed correct clocks as an assumption.

## What was built

Every copy asks its three log members for their wall clocks, with a lease request that has no claims.
A sample is an interval, because the member read its clock between the request and the response. Each
machine has one vote. `ShardClock` derives two times from them:

| Time | Definition | Used for |
|---|---|---|
| Estimate | The local wall clock, unless two other machines put it outside their intervals; then the median's upper bound | Relative deadlines, `TTL`, `TIME`, stream IDs, entry and snapshot timestamps |
| Confirmed | The second latest reading that a machine has really reported | Deleting or hiding anything |

With correct clocks the estimate is exactly the local clock, so the history checker kept its tolerance of 2 ms.

A deadline between the two times is undecided. The transaction that meets one is undone, the shard asks
for new samples, and the request runs again. The same path serves a replica that waits for the log.

## Options

| Option | Why not |
|---|---|
| Expire by the extrapolated median | Every extrapolated vote depends on the local elapsed-time clock, so one machine moves all of them. The simulator keeps this as `bug_expire_by_extrapolated_time`. |
| Expire by the confirmed time alone, and never wait | An idle primary would show a key for up to one sampling interval, 50 ms, past its deadline. |
| Check deadlines before executing | Scripts open undeclared keys. The only safe check is "might any key have expired", which is always true with sessions, so every script would wait for a round trip. Undoing costs only the requests that really meet a deadline. |
| Let log members refuse an entry whose timestamp is ahead | A member with a slow clock would then refuse good entries, and a delayed entry looks like a stopped clock. |
| Set deadlines by the latest clock | One clock that is an hour ahead would hold a lock for an hour. It is used only when two clocks remain. |
| Take samples from lease renewals and read confirmations | Replicas have neither, and the lease thread would need a lock on the command path. Separate requests go out twice a second per worker and log node, and every 50 ms while a primary holds deadlines. Sampling every primary that often, and after each status message, raised an idle 64-shard cluster from 1,704 to 2,286 messages a second; now it sends 1,740. |

## A suspended machine

A suspended VM stops its wall clock and its elapsed-time clock together. Afterwards its own clock and
all extrapolated samples agree on a time that is too early, and nothing local shows it.

So some requests wait until they are *covered*: two machines have read their clocks after the request
arrived, and found no later time than the estimate. One of the two is right. Normally they are this
machine and the nearest member, and all pipelined requests that had arrived share the sample. On a primary
this applies to requests that meet a deadline less than 1 s away, or set a lifetime below 60 s, because a
longer suspension costs the lease. Nothing limits a replica's suspension, so there it applies to every read
of something with a deadline.

The first version accepted any one new sample, and discarded the others if that sample had jumped. It
passed every test on real processes and the first 60 simulator seeds, but failed 22 of 4,000: lifetimes
were up to 25 ms short, and keys visible up to 12 ms late. The explanation that fits is that a
slightly slow local clock survives the vote
while the remote samples are delayed or old, and the nearest member, which knows better, has not jumped.
Coverage states the needed property directly, and made the jump detection and its exemptions unnecessary.
The same range of 4,000 seeds then passed.

That left one error, which was at first documented as a caveat: after a suspension too brief for a failover, a lifetime of
60 s or more that was set in the next 50 ms was short by the suspension. Covering those requests would add a round trip inside
the site, and a second execution, to most writes of the game workload. But a minute is ample time to repair a deadline afterwards.
`ProvisionalDeadlines` keeps the names of such keys, tokens and fields for two ticks, with the difference between the shard's time and the
elapsed-time clock. If a sample raises that difference, the primary logs later deadlines for them. Those set up to 100 ms *before* the suspension
cannot be told apart, and are lengthened by it, which is the safe direction.

A request is evaluated as of its first covered attempt. With each retry's own time, `KEYS` on a shard in
which keys expire every millisecond would never find every deadline decided.

That change made a test hang: a replica whose elapsed-time clock stands still waited for remote samples, and
for a timeout that could not come. A wait now counts attempts while no time passes, and gives up after eight.

## A stopped clock on a running primary

A primary whose elapsed-time clock stopped while it kept running served a key 12 s after its deadline, and set `EX 100` 13 s short.
None of its timers fired, so it took no more samples, and the old ones never aged: extrapolated by a clock that stood still, they
outvoted its correct wall clock. The design assumed that such a primary loses its lease within a second. But each write's
confirmation found the lease expired on the confirmer's clock, and the quorum round that followed renewed it.

Earlier tests stopped the elapsed-time clock only together with a pause or a partition, and so did the simulator's `ClockFaults`.

| Option | Outcome |
|---|---|
| Compare the elapsed-time clock with the local wall clock | Rejected. Both derive from one clock source, and usually stop together. |
| Advance the process's elapsed-time clock by what peers report | Rejected. Timers would run again, but one peer's jump would become a second wrong clock, which leases do not tolerate. |
| Step down when the members' clocks have advanced further | Rejected. A brief suspension looks the same, and the provisional deadlines would be lost with the role. |
| Make every renewal a clock sample, and stop renewing while the clock stands still | Chosen |

- A quorum round's answers already carry wall clocks. They now count as samples, so a primary's time is never further behind than
  its lease, even if its clock only crawls.
- A sample that returns at the local time at which it was requested shows a stopped clock. Requests that use the time are then
  refused, and the worker sends no claims until the clock advances, so the lease ends and a replica takes over. A coarse clock that
  triggers this by accident delays one renewal until its next step.
- Such a sample also runs the check of provisional deadlines, in place of the tick that will not come.

The search for siblings found that the margin of 1 s was a constant, although `log.lease_duration` can be longer. With a lease of 4 s,
a key was visible after its deadline for the same reason. The margin is now the members' lease plus 700 ms, and at least 1 s.

## Replicas

A replica reports a key absent only if its deadline is below the [logged watermark](expiry.md). At that
position of the log the primary can no longer have extended it. Between the watermark and the request's
time it waits for up to 250 ms, and then redirects.

## Other wall clocks

`keelkv import` and restore dropped keys that had expired by the clock of the machine that ran the tool.
They now also ask the cluster for the time. The slow log, the ACL log and `INFO` still show the node's own clock.
