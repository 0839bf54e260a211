# A later pop can overtake a blocked client (partly open)

Found by an independent model tester of the data node. Release 0.3.0 has it too.

**Symptom.** A pipeline pushes to a list, gives it a lifetime of 900 ms and pops. That `LPOP` gets the element, although another client waits in `BLPOP`. Nothing is lost or duplicated.

**Cause.** The blocked command meets a near deadline and waits for a clock sample. The pipeline already has one, and nothing holds later commands on that key.

**Fix.** For that attempt, the blocked command shares the samples of the request that wakes it, as the next request of that pipeline would. They must be later than its own arrival too. The requests behind it do not share them.

**Cost.** None.

**What remains.** A blocked command still does not hold its key. It can be overtaken if only another of its keys has a near deadline, if it waits for a lock or for backlog space, or if the worker's time for serving blocked commands runs out.
Making later commands wait behind it was not built: they can hold an earlier position in the queue for backlog space, so each could wait for the other.

**Tests.** `clients/later_pop_overtakes_blocked_client` passes. `clients/later_pop_overtakes_blocked_move` is an expected failure.
