# Linearizable reads in the client's own site

**Built, and off by default.** With `log.local_reads`, the median unpipelined read falls from 2.3 to 0.2 ms, the p99 of clean reads from 2.9 to 0.8 ms, and the bytes between sites halve.
The default may cost only 0.2 ms of write p99. Endpoints meet that on a quiet host, but site addresses lose 0.4 ms, and the pipelined peak gains nothing.
[The manual](../docs/contributors/local-reads.md) has the rules.

## The problem

Five requests in six are reads, and two thirds of them cross between sites although the client's site has a copy. A game request with four reads and a write takes about 12 ms there, against 3.6 ms in the primary's site.
An unsafe patch that simply read the local copy gave a median of 0.11 ms.

## The options

The first three were only estimated, from distributions fitted to [the forwarding path](forwarding-speed.md).

| Design | Read p50, p99 (ms) | Verdict |
|---|---|---|
| A read index for each batch | 2.4, 3.1 | No faster than forwarding |
| Long leases with acknowledged invalidations | 0.27, 0.8 | A silent site stops the writes of every shard for a lease |
| Short promises without acknowledgements | 0.9, 1.8 | The round trip and the margin for drift use up the promise |
| **Promises of 8 ms, and acknowledged marks** | 0.27, 0.8 | An acknowledgement ends the wait early, so the promise can outlast a commit |

## Measurements

`bench/variants.py --seconds 8 NAME:unpipelined-cluster,log.local_reads=true`, on a fresh 32-vCPU EPYC guest for each series, without profile-guided optimization. Each figure is one run, in ms.
Temporary switches from the environment selected the steps. The first step sends the marks, promises and acknowledgements, gates nothing and forwards every read.

### Series 1: 168,000 unpipelined operations/s

| Variant | Write p50 | Write p99 | Read p50 | Read p99 | MB/s between sites |
|---|---|---|---|---|---|
| Off | 2.82, 2.88 | 3.47, 3.54 | 2.29, 2.33 | 2.88, 2.92 | 50 |
| Marks and acknowledgements alone | 3.15 | 4.39 | 2.52 | 3.57 | 54 |
| Local reads without announcements | 3.38, 3.51 | 4.39, 4.65 | 0.30, 0.36 | 2.85, 2.95 | 25 |
| With announcements | 2.95, 3.08 | 3.90, 4.26 | 0.30, 0.41 | 2.82, 3.01 | 26 |
| Off, at 250,000/s | 3.05 | 4.39 | 2.49 | 3.70 | 72 |
| With announcements, at 250,000/s | 3.51 | 7.34 | 0.67 | 5.24 | 37 |

Three further runs had 0.6 to 0.8 cores of steal: write p99 was 8.5 off, 8.8 with marks alone, and 19.7 with announcements, where the primaries dismissed 79 holders. **A write now depends on a third worker, so steal costs more.**

- **The gate itself costs almost nothing at the primary.** Commits waited 1 to 3 µs for each record, and 0.03% to 0.05% of the acknowledgements were late by over 0.5 ms.
- **The messages cost more than the waiting.** The step that gates nothing already lost 0.9 ms of p99. The estimate had assumed independent stages of today's speed, and predicted no loss. A write adds eight small frames between sites, which hardly batch at this rate.
- Without announcements the median write lost 0.55 ms, as the third crossing predicts. Announcements returned about 0.4 ms.
- 82% of the candidates were local, and 5.1% to 5.6% met a mark or an announcement, as estimated (6%). 1.7% had no promise and 10% waited for the users, probably both at the start.
- At the pipelined peak no read was a candidate and no copy subscribed. Write p99 was still 19.1 and 17.3 ms against 12.6 and 9.6 ms. Each request went through a `std::function` and cleared a queue, but the spread of series 2 shows that chance may explain it too.

### Series 2: cheaper requests without a holder

Three changes went in together, so their single gains are unknown. A request pays almost nothing while its shard has no holder, the acknowledgements to gateways share frames unless the ordering LSN needs them, and a new holder does not wait for the users.
No run had over 0.1 cores of steal. A *clean* read names a key without a recent write.

| Load | Local reads | Write p50 | Write p99 | Read p50 | Clean read p99 | MB/s between sites |
|---|---|---|---|---|---|---|
| Unpipelined, 168,000/s | Off | 2.98, 2.88, 2.85 | 4.65, 3.70, 3.57 | 2.39, 2.33, 2.29 | 3.28, 3.01, 2.92 | 50 |
| | On | 3.01, 3.01, 2.95 | 4.33, 4.10, 3.87 | 0.34, 0.32, 0.31 | 2.52, 2.49, 2.46 | 26 |
| Unpipelined, 250,000/s | Off | 3.21 | 4.85 | 2.56 | 4.06 | 72 |
| | On | 3.28 | 5.24 | 0.54 | 3.08 | 37 |
| The peak | Off | 5.77, 5.24, 5.11 | 61.3, 11.8, 11.7 | 5.77, 5.24, 5.11 | 13.2, 9.8, 9.6 | 490 |
| | On | 5.64, 5.37, 4.98 | 11.3, 15.6, 8.7 | 5.64, 5.37, 4.98 | 10.5, 11.4, 8.3 | 491 |

- **The median write p99 of the unpipelined load rises by 0.4 ms,** and its p50 by 0.1 ms. At the peak no copy subscribes, and the difference is within the runs' spread.
- 92% of the candidates were local at 168,000/s. 6.3% met a mark or an announcement, and 1.8% had no promise, which includes the start.
- **The target of 1 ms for the p99 of clean reads is missed,** because over 1% of them are still forwarded. An announcement blocks a whole slot, which is one likely cause; the counters do not separate it.

### Series 3: fewer waits, and fewer frames

One build had a switch for each change, and the variants took turns for 8 s each. A new counter has the durable writes whose reply waited for a holder, which resolves a change far better than the p99 does.
The host had steal during the first eight runs, which are in the last column.

| Variant | Write p99 | Delayed writes (%) | Clean read p99 | Write p99 with 0 to 0.3 cores of steal |
|---|---|---|---|---|
| Off | 3.60, 3.60, 3.47 | | 2.88, 2.85, 2.79 | 3.87, 5.11 |
| The design of series 2 | 3.64, 3.44 | 0.55, 0.55 | 0.84, 0.75 | 4.78 |
| A: an offer lists every holder | | 0.27, with steal | | 6.29 |
| B: writes overtake held reads | 3.51 | 0.52 | 0.75 | |
| **A and B** | 3.57, 3.57, 3.47 | 0.28, 0.20, 0.20 | 0.94, 0.83, 0.76 | 5.37, 4.26 |
| Also the marks to the writer's gateway wait for its offer | 3.67, 3.51, 3.47, 3.41 | 0.21, 0.20, 0.20, 0.24 | 0.88, 0.79, 0.73, 0.74 | 6.62 |
| Instead, both acknowledgements wait up to 0.5 ms for a frame | 3.44 | 0.95 | 0.75 | 6.23 |
| All of those wait, and the announcements too | 3.51, 3.44 | 8.0, 8.5 | 1.39, 2.05 | |
| One hot leaderboard: off | 3.47, 3.74 | | 2.82, 2.92 | |
| The same with A | 3.70, 4.52 | 6.4, 5.9 | 1.34, 2.03 | |
| The same with A and B | 3.57, 4.13 | 0.37, 0.37 | 1.11, 1.08 | |

- **The 0.4 ms of series 2 were gone before any of these changes.** The cause was not isolated. The workers used all their cores in every variant, so a further frame may no longer cost a wakeup.
- **A halves the delayed writes.** An offer omitted a holder that had acknowledged everything, so the gateway did not announce its next write to it.
- **B gains only with a hot key,** where it cuts the delayed writes from 6% to 0.4%. A forwarded read of a new record waits three crossings, and the relay's one queue held the announced writes behind it.
- **Fewer frames gained nothing measurable.** With everything deferred, the primaries dismissed about 30 holders in a run. Commit 7c4c64d3 has these variants, and the next one removes them.
- **The clean reads' 2.5 ms were an error of the benchmark.** It called a key clean as soon as its write was acknowledged, but a mark lasts until the replica has applied the record, up to 4 ms later. It now waits 10 ms, as the target says.
- My guess that announcements of whole slots were the cause was wrong: they forward 0.5% of the reads, and marks 5.7%. The 1.7% without a promise are the start, and fall to 0.7% in a run of 20 s.

[The performance page](../docs/performance.md#local-reads) has the other loads and the faults of the third site, from the same build on a second machine.

## Changes to the first design

| Change | Reason |
|---|---|
| Streams of their own carry the marks and the acknowledgements, and the gateway's own copy is a holder like any other | The order of marks and replies on one stream is then no rule, and the existing streams need few hooks |
| A leader's `Lead` says that it promises, and the members report it | A logged record would be among the adopted entries, which a successor applies only after the commit that must wait. Always waiting would slow every failover with the setting off. |
| Only a connection's only request can be local, and later ones wait | No receipt carries a local reply. With a write already on its way, a lost reply would become an error. Pipelined reads wait behind their connection's writes anyway. |
| One ordering LSN for the shard, in place of one for each slot and a flag in each reply | Any request that is not known to be harmless raises it, so a new kind of request, such as a part of a transaction across shards, is safe without a change |
| The end of the announcements is sent when the shared session is empty | The primary then keeps nothing for each request |
| A promise is requested every 2 ms, directly after a reading of the confirmer | An older reading would use up the 6.4 ms |
| A promise carries the primary's horizon for deadlines, and the holder never treats a deadline as passed | A replica's own time is unbounded after a suspension, and the watermark changes too often to mark the shard |

## What went wrong

- The first simulated clients found only half of the deliberate bugs. They were stuck behind forwarded reads during the very milliseconds in which a read could be stale. The clients of the delayed node now only read, and abandon a read after 0.6 ms.
- The simulator's partitions release their messages only at a periodic check, so a cut of 3 ms outlasted every promise. Late marks needed a steady delay of one path.
- The simulator's random stalls of up to 20 ms make the policy dismiss nearly every holder, so most seeds run without them.
- Any client's close forwarded all pending reads of its relay. Now only its own does.
- The simulator missed a slot move without a mark, because other writes had marked every key, and a forwarded read learns of the move. Its scenario now writes only after the move.
- It missed an acknowledgement that is counted for an earlier announcement, because no holder ever ignored one. Its scenario shrinks the holder's table to three entries.
- A holder first detected suspensions from its own readings, and so had to wait about 1 s for the next confirmation of the users. It now uses the port's `SuspensionDetector`.
- A local reply cannot be an ordinary reply item, because it could take the failure or the messages that precede a reply which the relay still holds.

## A successor skipped its wait

A successor with the setting off learned of promises only from members that had not restarted since the old leader's `Lead`. If no such member was in its quorum, it committed at once, and a holder could answer stale reads for up to 6.4 ms.

| Fix | Verdict |
|---|---|
| The old leader waits for its promises before it hands over | Incomplete: a crash also ends a lease early, through the confirmer's revocation |
| A restarted member reports that promises are possible | Every restart of a whole cluster would wait for two machines' clocks, also with the setting off everywhere |
| **The acceptor state has `read_promise_epoch`** | Chosen. It costs one more state record for each epoch with the setting on, and nothing otherwise. |

A leader promises only after its first commit, so a majority has synced the field by then. A member that has lost its disk gets it from the `Lead` of a successor that still waits.
The field needs no cluster version: release 0.4 ignores it, and the commit that raises the version follows a `Lead` to upgraded members.
Spin finds a stale read with `bug_forget_read_promises_at_restart`, and the simulator finds the skipped wait.
Three scenarios for a simulated stale read failed: once its own member and another had restarted, the copy answered no read, and a handover could not drain without them. The window is therefore about one promise long.

## What remains

- **The default.** Writes through site addresses need announcements. The cost under steal is not resolved: the runs with most steal all had the setting on. No run lasted 60 s.
- **Routers** were saturated in their only pair of runs, where the setting made the tail worse and the primaries dismissed 101 holders. They need a run at a lower rate.
- **A node that runs a tenth of the time** subscribes again at least every 2 s, and can then pause writes for one promise. That is the likely cause of one second with a p99 of 4.8 ms. It could first watch its own timers for 50 ms.
- **Pipelines gain nothing,** so the bytes between sites at the peak are unchanged. That needs local reads by slot, with replies that a receipt can carry.
- Writes through site addresses, blocks behind `WATCH` and transactions across shards are not covered by announcements, and take about 0.5 ms longer.
- Reads with `CLIENT TRACKING`, read-only scripts and `TTL` are forwarded. Local reads are missing from the slow log, `HOTKEYS` and the load samples of the slots.
- It has had no independent test.
