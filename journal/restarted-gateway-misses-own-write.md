# A restarted gateway missed writes that it had acknowledged

**Found by** an independent model tester of the log and of elections.

**Symptom.** `INCR` on a site address returned 20. All sites restarted, and `READONLY` and `GET` on that address returned 18. Nothing was lost.

**Cause.** `may_read_locally` relied on LSNs that start at 0 in a new process. The copy serves once it has reached the commit LSN that the members have stored, which lags the acknowledged writes.
A port that got a new copy had the same gap, because it kept the LSNs of the former one, which could belong to another shard.

**Fix.** A gateway reads locally only after a stream of its present copy has become active. The copy must then have applied that stream's fence, which follows every write that was acknowledged before it.

**Cost.** A gateway opens its first stream when its first client connects. If it reaches no primary then, `READONLY` reads wait like other reads, and get `CLUSTERDOWN` after `write_timeout`.
They used to be answered from the copy. Direct addresses are unchanged, and so is a gateway that loses its primary later.

**Test.** `clients/restarted_gateway_misses_own_write`. No test covers the new copy on a running port.
