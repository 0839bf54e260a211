# Each `rebalance` waited longer than the one before

**Found by** a model tester, who restarted one data node several times. The commands took 0.2, 4.8, 9.8 and 19.7 s.

**Cause.** The controller called a handover failed if the next one named the same successor, also if that successor had been the primary in between.

**Fix.** A handover counts as successful if its successor is the primary while a `rebalance` is pending. The controller's own handovers keep their backoff, because a successor that wins and soon loses again is the [case that it exists for](gray-failures.md).
Two handovers of one shard are still 5 s apart.

**Tests.** `HandoverBackoff.RequestedHandoverThatSucceededIsRepeatedWithoutBackoff`, and the script `repeated_rebalance_delays_handover`.
