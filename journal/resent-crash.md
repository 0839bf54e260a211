# A request that crashes its primary can crash a second copy (open)

**Found by** a [model review](sanitizers-and-fuzzers.md), whose fix keeps the request from the third copy.

**Symptom.** With a crash point in the instrumented build, one forwarded request stops two data nodes. No request is known that crashes the release build.

**Cause.** The gateway sees a closed link and no receipt, whether the request has stopped the primary or something else has. It resends, because one failure must cause no error.

None of these was built.

| Option | Objection |
|---|---|
| Never resend | Every failover would fail requests. Stock clients retry `CLUSTERDOWN`, so the request would reach the second copy anyway. |
| The crashing node names its request | A process that is killed for its memory runs no handler, and a corruption can surface in another request. The client's retry remains too. |
| Try each resend in a child process first | `fork()` copies the page tables of all data, which stalls the node during every failover. The child lacks the other threads and the rest of the request's path. |

**Tests.** `test_request_that_crashes_its_primary_leaves_two_copies` is an expected failure.

**Review.** An independent model reviewer finds a trade-off here, and no proof that a fix is impossible. The first objection fails for `UNCERTAIN`, which stock clients do not retry as a single command: a gateway could send that instead of resending. But every failover would then fail requests, against the promise of site addresses, and a client on a direct address would still resend by itself. The reviewer found no complete fix that keeps the promise, and built none.
