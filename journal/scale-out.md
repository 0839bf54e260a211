# Scale-out, and the first runs on separate machines

Later figures are in [separate-machines.md](separate-machines.md), and this entry says how they came about.
[status-exchange.md](status-exchange.md) supersedes the status intervals that grew with the node count.

## What limits scaling from 3 to 24 data machines

The first runs (commit 2770995), with each generator using all shards, in thousands of operations a
second per data machine:

| Data machines | 3 | 6 | 12 | 24 |
|---|---|---|---|---|
| Closed loop, 600 unpipelined connections | 59, 54, 52 | 47 | 31 | 26, 28, 20 |

That is half of linear. `top` showed no KeelKV thread above a third of a core, and the tunnel's one
thread at 90%. The guesses, in order:

| Guess | Experiment | Result at 24 machines | Outcome |
|---|---|---|---|
| More log nodes mean smaller batches, and so more packets | Pace appends at 1 ms | 25 | Wrong: no gain |
| It is the log at all | Reads only, so that no node talks to another | 24, against 69 at 3 machines | Wrong: the drop is as large without the log |
| The virtual machines slow each other down on their hosts | Eight separate clusters of 3, at the same time | 51 | Explains 8% |
| Every generator has its hottest player in slot 0 | Make popularity depend on the seed | 27 | A real defect of the generator, fixed, but no gain |
| A client's fan-out | One cluster of 24, each generator using three machines' slots | 46, 46, 47 | Right |

Two things come with fan-out, and these runs do not separate them. The tunnel batches per peer, so the
same requests to eight times as many peers cost more. And a closed-loop generator that uses every shard
runs at the pace of the slowest machine, which here is up to twice as slow as the fastest: write p50
stayed at 17 ms while p99 went from 45 to 270 ms. Neither is in the server, whose log, controller and
topology are shared by all 24 machines in the run that reaches 90%. Balancing slots by measured latency
could help with unequal machines, and is not built.

## The full peak

A machine carries about 50,000 unpipelined requests a second here, and a shard needs 28,000. So every
primary needs a machine to itself, even with a site unreachable: 192 machines.

With 192 data nodes, 192 log nodes and no client, the round trip to the one machine that we probed
rose from 7 ms to 22 ms, and it lost 54% of its CPU time to its host. Every data node exchanged status
with every other node four times a second, on 2,300 connections per machine. The intervals now stretch in
clusters above 32 nodes. We fell back to 96 machines, perhaps needlessly: the probed machine later turned
out to be the worst of all. After the failover ten machines therefore ran two primaries, and slow machines
could not keep up. That is 46% of the failed requests; the two shards below had the rest.

It also printed one problem 192 times, and the problem was false: a file system's reserved blocks had
been counted as used.

**Two shards were unavailable for 22 s and 100 s** while `cluster status` had reported no problem and
three voters. Their member in site b was on the starved machine. It voted, and was millions of records
behind, because "a slow third member costs nothing" lets it fall behind without bound. When site a
stopped, nothing could commit until it had caught up. No acknowledged write was lost. The simulator
cannot show this, since it has no notion of a slow link being too slow, and on one machine all three
members are equally fast. The options were to throttle the primary for a lagging member, which gives a
slow disk in one site the power to slow every write, or to report the lag and catch up faster. We chose
the second, and later had the controller move such members ([lagging-members.md](lagging-members.md)).

## The full peak again

Between the runs, the controller learned to move a lagging log member, and placement to give each surviving
machine one primary. We also started 170 machines, probed them all at once with a busy loop and a direct
write, and left out the slowest.

| | 3809bab | cfca65c |
|---|---|---|
| Failed requests | 1.9% | 0.28% |
| Longest write gap of any shard | 100 s | 0.83 s |
| Machines with two primaries after the failover | 10 | 2 |
| Write p99 with three sites, and with one unreachable | 33, 41 ms | 23, 33 ms |
| Players that the load touched | 122 million | 218 million |
| Until no problem was reported | 170 s, the last 60 without load | 151 s, all under load |

The runs had different machines, so these are not the gains of the changes alone. In particular **no log
member lagged in the second run, and the controller moved none**: it shows that the move does not trigger
falsely under a bulk load, and not that it cures a starved machine. The probe did not predict starvation
either. No machine had more than 2% steal time in it, and one later had 41%.

A rehearsal on ten machines paid for itself. The 8 GiB volumes filled during the bulk load, because each log node
held two members of 3 GB shards, and so the real run used larger ones.

The clients' gaps were 150-250 ms longer than the elections. Our first guess was that slot maps spread slowly,
because status intervals stretch with the node count. A second failure, with 17 clients polling `CLUSTER SLOTS`,
showed that to be wrong: every node knew within about 50 ms of the last election. The generators had
stalled, each for about the missing time. The benchmark's descriptor table doubling under 600 new connections
(fixed in 66f778d, after this run) is a likely cause, which was not confirmed at this scale.

## A feedback loop at ten times the mean log rate

The first 30-minute run (139 MB/s of log, 3 GB of data, one log node per site, commit 4ceaae8) was
stopped after 14 minutes. Snapshots at half the data size wrote twice as many bytes as the log, which
saturated the tunnel. Replicas then lagged by a few seconds, a trim overtook them, they reloaded whole
snapshots (137 times), and that took more of the network. Memory stayed flat and no answer was wrong, but
requests timed out. Two changes followed: a trim waits for a reader that is making progress, and a
snapshot is due when the log equals the data size.

The second run, with both changes, two log nodes per site and 2 GB of data, had no reload and no error.
It differs in three ways at once, so it does not say what each change gains alone. Memory was 2-5% higher
in its second half than in its first; thirty minutes cannot tell a slow leak from an allocator settling.

## Faults on real machines

Three runs, none with a violation or a lost write: 10 scripted faults at commit 5324fba, 38 random
ones with resharding at 4376328, and the one in journal/separate-machines.md. The first reported a write gap
of 68 s that the progress lines contradicted. The generator had measured gaps per thread, for a shard that
the thread rarely wrote to.
