# A later pop can overtake a blocked client (open)

Found by an independent model tester of the data node. Release 0.3.0 has it too.

**Symptom.** A pipeline pushes to a list, gives it a lifetime of 900 ms and pops. That `LPOP` gets the element, although another client waits in `BLPOP`. Nothing is lost or duplicated.

**Cause.** The blocked command meets a near deadline and waits for a clock sample. The pipeline already has one, and nothing holds later commands on that key.

**Options.** The retry could use the time bounds of the write that wakes it, or commands could wait behind a deferred waiter of their key. Neither was built.

**Test.** `clients/later_pop_overtakes_blocked_client` is an expected failure.
