# The measurements of settlements across shards

**Question.** Do 4,000 settlements a second of ten players and one leaderboard keep a p99 of 10 ms? Not yet.

**Method.** Commit a7a15aa0, built without a profile, on an idle machine with 32 vCPUs and at most 0.1 cores of steal. It ran `bench/variants.py` with `settlement-cluster`, `settlement_at_peak-cluster` and `multiplexed-standalone`, for 3 to 8 s each.
There are 64 shards on 12 workers, 100,000 players, a million members and 600 connections. For ten settlements there are one trade and eleven reads. The write latencies include the trades. One commit took 2.6 to 2.7 ms at p99.

| Offered settlements/s | By | Runs | Requests served, of those offered (k/s) | Write p50 (ms) | Write p99 (ms) | Errors | Busy: median and busiest worker |
|---|---|---|---|---|---|---|---|
| 1,000 | `MULTI` | 1 | 2 of 2.2 | 6.3 | 10.8 | 0 | 40%, 62% |
| 1,000 | Script | 1 | 2 of 2.2 | 6.4 | 10.5 | 0 | 40%, 95% |
| 4,000 | `MULTI` | 3 | 8 to 9 of 8.8 | 7.6, 491, 814 | 226, 1,476, 1,762 | 0 | 81%, 100% |
| 4,000 | Script | 4 | 4 to 5 of 8.8 | 3,100 to 4,100 | 5,700 to 6,000 | 2,800 to 16,500 | 59%, 100% |
| 1,000, beside 1.8 M other requests/s | Both | 1 | 2 of 2.2 | 847 | 1,778 | 0 | |

No answer was wrong. The errors were not classified; those runs had latencies above the generator's timeout of 5 s.

One multiplexed connection to a standalone endpoint, with 256 requests of the game in flight, served about 900 requests a second, with a p50 of 294 ms. That endpoint keeps the connection's total order, so each write costs a commit before the next request runs.

**What limits it.** One worker saturates first, presumably the leaderboard's: with scripts it is 95% busy at 1,000 a second while the median is at 40%, and the rate ends near 2,200.
With `MULTI` the limit is close to 4,000, and all workers are then over 80% busy, with 10.7 cores for the data nodes. That is 2.7 ms of CPU time for each settlement with its reads, of which 40% is in the kernel.
A profile of the whole machine showed no single function, because polling dominates it. The next step is a profile of the leaderboard's worker alone, and fewer messages for the 24 records of a settlement.

**A profile by thread.** With 1,000 `MULTI` settlements a second on a busy machine, the leaderboard's worker had 12% of the samples, and the eleven others 7 to 9% each. There was one `EXECUTE` for each request, so retries are not the cause.
No function exceeded 4%, and that one was the cache misses of key lookups. The front's own functions had 3.5% in [an earlier profile](transaction-front.md). So the cost lies in the log entries, which are nearly one for each record.
The endpoint cannot batch them, because a settlement's parts are on different shards. Untried: a participant could hold a `RELEASE` until its next append, on average 1.6 ms at 4,000 a second, unless a request waits for the lock. That would save up to half of the entries.

## The saturated home

**A queue multiplied itself.** With 600 connections and a saturated home, each `EXECUTE` waits for about 270 ms. That exceeds the 250 ms after which a part resolves its lock, so by the code all ten parts sent `RESOLVE`, and each then released all ten.
A front now adds twice the duration of its last `EXECUTE` on that home to the timeout, up to 750 ms. The price is that the locks of a front that crashes at such a time stay that much longer. `PartsWaitLongerForAHomeThatWasSlow` is the test.
The change was not measured alone, and it did not raise the scripts' limit. `MULTI` at 4,000 a second then had a p99 of 22 ms without a profile, in one run on another host, instead of 226 to 1,762.

Commit f965d99f with a profile, three runs without steal or errors:

| Settlements/s | By | Write p50 (ms) | Write p99 (ms) | Read p99 (ms) | Cores of the data nodes |
|---|---|---|---|---|---|
| 4,000, 15 s | `MULTI` | 6.2, 6.0, 6.3 | **9.3, 7.6, 8.5** | 14 to 15 | 9.1 to 9.7 |
| 1,500, 6 s | Script | 6.0, 6.0, 6.1 | 8.7, 8.5, 8.7 | 14 | 5.8 to 5.9 |

**Scripts still end near 2,200 a second,** without a profile, because the home's worker needs about 450 µs for each. In a profile of that worker on a busy machine, only half of that was `EXECUTE`:

| Work of the home's worker | Share |
|---|---|
| The script, of which a third is `ZINCRBY` | 21% |
| Importing ten hashes of 67 fields. It packs each, computes a digest, and logs effects that it then discards. | 15% |
| The rest of `EXECUTE`: the header, the token, the effects and the decision | 15% |
| Being a participant of other settlements, parsing, and replay for other shards | 16% |
| Sockets, links, the log client and the loop | 33% |

So 4,000 needs both halves to shrink. Untried: sending a hash in its packed form, and giving a hot home a worker without other primaries and connections.

## A cheaper `EXECUTE`

**Scripts now keep a p99 of 10 ms at 2,000 a second, and saturate near 3,200. The target of 4,000 is still missed.**

Whole runs differ by more than these changes gain. So a temporary build disabled one of the home's changes at random for each request, and the packed form every 125 ms, and timed `EXECUTE`.
These are medians of two runs without a profile, at 1,000 settlements a second on a busy machine, with 1,000 to 1,450 requests in each cell.

| Disabled change | `EXECUTE` (µs) | Own gain (µs) |
|---|---|---|
| None | 155, 167 | |
| [Hashes travel packed](../docs/contributors/formats/decisions.md#exported-keys). The home validates and copies their records, and neither logs nor digests them. | 185, 198 | 31 |
| The ten references of a token are only logged, instead of being stored and removed again. | 169, 178 | 12 |
| The script's `ARGV` is prefetched as members of the home's sorted set. | 159, 176 | 6 |
| Protobuf messages are built in an arena on the stack. This applies to every message and lock record. | 161, 174 | 6 |
| The tables of the imported keys are prefetched. | 161, 173 | 6 |
| All | 206, 222 | 53 |

On an idle host, a saturated home needed 221 µs without them and 171 µs with them.

An imported hash keeps its field names inline, because shared names have IDs of one process. It gets its digest only at a rename or copy, the two ways in which a value can outlive the request.
Taking the digest from the participant would have let a wrong one diverge the home's copies. `PackedHashHasItsDigestAfterARenameOrACopy` is the test.

A backlog also made itself slower. A turn parsed 64 requests of 47 arguments, ran two within its 200 µs, and parsed the others again in each later turn. Parsing had 5% of a saturated home's samples.
A turn now parses at most about 384 arguments. That was not measured alone.

These runs have a profile, 12 workers, and no steal or error:

| Settlements/s | Duration | Write p50 (ms) | Write p99 (ms) | p99 of each second (ms) |
|---|---|---|---|---|
| 2,000 | 15 s | 6.42, 6.29, 6.29 | **9.04, 9.18, 8.65** | 6.0 to 11.4 |
| 2,500 | 3 s | 7.27 | 195 | |
| 3,000 | 3 s | 6.82 | 46 | 37, 48, 12, 8.6 |
| 4,000 | 3 s | 1,141 | 1,762 | Grows; 7,000 of 8,800 requests a second were served |

At 3,000 a second the tail is a backlog from the start of the run, whose cause is unknown. A long run at that rate was not made.

### Why nothing relieves the home's worker

| Mechanism | Why it does not act | With its effect forced |
|---|---|---|
| [Moving connections](connection-moves.md) | It needs 4,000 requests a second on a worker. Here there are 730, and their internal messages do not count. | With those counted, the limit without a profile stayed near 2,500. At 3,000 with a profile, the seconds had 357, 8.5, 8.4 and 6.8 ms. One run each shows no gain, so it was not kept. |
| [Moving primaries](hot-shards.md) | It needs 50,000 accesses a second on a worker, and the commands that `EXECUTE` runs are not sampled. It would also wait for 2 s of saturation. | With the worker's four other primaries handed over before the run, and connections moving, 4,000 a second saturated it as before. |

With six workers on each node instead of four, 4,000 saturated the home too. **So I was wrong to expect the largest gain from freeing that worker.** `EXECUTE` alone takes 60 to 70% of it at 4,000 a second, before its 13 KB are received and its record is sent.
Half of `EXECUTE` is the script: a third of that is `ZINCRBY`, and over 40% is Lua with its strings and garbage collection. No function has more than about 4% of `EXECUTE`.

Training the profile on 16,000 requests of this workload instead of 1,500 gained nothing either. I had suspected that GCC optimizes the home's code for size.
At 2,500 a second, `EXECUTE` took 168 µs with the longer training, and 150 µs with the shorter, whose run had a p99 of 20 ms. The table above has the longer training, which commit f4d97e2b added and a later one removed.

Untried: freeing imported hashes at the end of the run instead of at the commit, about 10 µs by the profile; encoding the decision once, 2 µs; holding a `RELEASE` until the next append; and a faster interpreter.

## Requests within one slot

Callgrind counted the instructions of `execute_request()` on a primary, for 1,500 pipelined requests of each kind, without a profile. That omits parsing and the log client.
Each cell has commit 0f918434, which precedes transactions, and then a build with the changes above. Other work lies between the two.

| Request | Direct address | Cluster endpoint, with the primary on its node |
|---|---|---|
| `SET` | 3,331; 3,354 | 5,391; 5,485 |
| `GET` | 1,612; 1,627 | 2,923; 3,015 |
| `HINCRBY` | 4,014; 4,046 | 5,795; 5,878 |
| `ZINCRBY` | 4,441; 4,416 | 6,189; 6,239 |
| `MULTI` with two `INCR` | 9,915; 9,992 | 14,940; 14,977 |
| `EVAL` with one command | 11,065; 11,089 | 13,173; 13,152 |

A direct request is within 1%. One through an endpoint has up to 94 more instructions, which is 3% of a `GET`.
Valgrind 3.19 lacks `epoll_pwait2` and the memory holder's `clone`, so a preloaded library replaced the first and failed the second.
