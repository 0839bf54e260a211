# A blocked command used the time of an earlier request

Found by an independent model tester of the core.

**Symptom.** Behind a pipelined `SET` with `EX 30`, a blocked `BLMOVE` appended to a list that had just expired, and the element was deleted with it.

**Cause.** `TimeWait` fixed one effective time for all requests that had arrived before a clock sample, however much later they executed.

**Fix.** On a primary, that time ends with each request, and with a wait for a lock. A blocked command that is woken also forgets its arrival time on a primary, as it did on a replica.

**Failed attempt.** The first fix ended it with each completed attempt, on replicas too. An independent model tester showed that a large read on a replica then never finished while its fields kept expiring,
and that each read of a pipeline waited for another sweep (`store/replica_read_starves_while_fields_expire`).

**Cost.** Each request of a pipeline that meets a deadline from the last round trip can wait for a sample of its own.

**Test.** `tests/regression/store/blocked_move_uses_expired_destination.py`.
