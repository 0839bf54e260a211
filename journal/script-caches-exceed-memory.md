# Bug: compiled scripts on replicas made writes fail

**Found by** an independent model tester of limits and permissions.

**Symptom.** A client that sent different `EVAL_RO` scripts to four replicas took their node to 165% of `max_memory`, and every write got `OOM`.

**Cause.** Each port cached up to 64 MiB of sources, whatever `max_memory` and the number of ports were.

**Fix.** The ports of a node share a 64th of `max_memory` for sources, with 1 to 64 MiB for each.

**Tests.** `tests/regression/memory/read_caches_make_writes_fail.py`.

**Cost.** On a small node, scripts are compiled again sooner, and one that is only cached gets `NOSCRIPT` sooner.
