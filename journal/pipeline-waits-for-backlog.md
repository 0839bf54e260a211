# Bug: each write of a pipeline waited for the backlog in turn

**Found by** an independent model tester of limits and permissions.

**Symptom.** Under overload, the last of 100 pipelined writes was refused after 53 s.

**Cause.** Each request began its own wait of a third of `write_timeout`.

**Fix.** After one such refusal, the requests that had arrived when its wait began are refused instead of waiting.

**Tests.** `tests/regression/clients/overloaded_pipeline_waits_without_bound.py`.

**Cost.** An overloaded shard refuses some writes that a further wait would have admitted.
