# The documented at-most-once settings did not cover redis-py's pipelines

**Found by** an independent model tester of clients.

**Symptom.** With `retry=Retry(NoBackoff(), 0)`, every pipeline that was in flight during a cut route applied twice.

**Cause.** The synchronous `ClusterPipeline` of redis-py 7.4 resends each command whose result is in its own `ERRORS_ALLOW_RETRY`, which includes timeouts and connection errors, whatever `retry` says. The manual and the tests covered only single commands.

**Fix.** The documented settings reduce that tuple to the two errors that mean "not executed". A pipeline still leaves a silent primary, because the failure of its next connection reloads the topology. A subclass does not work: the client names `ClusterPipeline` itself.

**Tests.** `clients/redis_py_pipeline_resends_with_documented_settings`, and `clients/asyncio_pipeline_resends_with_documented_settings` for the asyncio client, which needs only `retry`.

**Cost.** None.
