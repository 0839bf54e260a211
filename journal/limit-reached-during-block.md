# A block committed in part if the node reached its limit meanwhile

**Found by** an independent model tester of the core.

**Symptom.** A block of `DECR` and a script with `INCR` returned `[-95, OOM]`, and the `DECR` committed, while writes on another worker crossed `max_memory`.

**Cause.** The executor samples the limits before a request, and looked for [a script's refusal](caught-oom.md) only if that sample was at a limit. The script reads the node's current size, which other workers change.

**Fix.** A refusal is handled whatever the sample says, on the worker and on the offload thread.

**Cost.** One more test of a flag for each request.

**Test.** `WriteLimitsTest.BlockIsUndoneIfTheMemoryLimitIsReachedWhileItRuns`. The tester's load, which failed within 56,000 blocks, passed 534,400.
