# A request that could never fit got `UNCERTAIN` through a router

**Found by** a model tester.

**Symptom.** On a loaded machine, a `SET` of 200 MB for nodes of 256 MiB got `UNCERTAIN` instead of `OOM` in 16 of 20 runs.

**Cause.** The router changed its endpoint during the transfer, and marked the request as a resend. An endpoint cannot refuse a resend, because an earlier send may have executed.

**Fix.** A request that no endpoint has had whole loses its stamp when its path ends, and is new on the next. It costs nothing.

**Tests.** `RequestThatNoEndpointHasHadWholeIsNoResend` and `memory/oversized_request_gets_uncertain`.
