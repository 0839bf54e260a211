# Bug: one message to many subscribers exceeded the memory limit

**Found by** an independent model tester of limits and permissions.

**Symptom.** A message of 1 MiB for 1,000 subscribers took a node to four times `max_memory`.

**Cause.** A subscriber was disconnected only after it had its copy, which stayed allocated until the end of the loop's iteration.

**Fix.** A subscriber whose copy does not fit into the memory budget is disconnected before the copy is made.

**Tests.** `tests/regression/memory/publish_fan_out_exceeds_memory_limit.py`.

**Cost.** None. The same subscribers were disconnected before.
