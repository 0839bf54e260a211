# An absolute deadline was extended after a suspension

**Found by** an independent model tester of the core.

**Symptom.** After the primary's machine had been suspended for 0.4 s, a `PXAT` deadline was 403 ms later, and `GET` returned the key after its deadline.

**Cause.** One flag for the whole transaction marked deadlines as counted from the local clock. After one relative lifetime, it also covered the absolute deadlines of later commands.

**Fix.** Each command starts with the flag cleared.

**Tests.** `store/absolute_deadline_is_extended`.

**Cost.** None.
