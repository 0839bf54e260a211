# A resumed node briefly serves a deleted user (open)

Found by an independent model tester of documented caveats.

**Symptom.** A data node was suspended with its clocks stopped, and a user was deleted meanwhile. Requests of that user that had queued on existing
connections then ran: a replica read returned data from before the deletion, and `PUBLISH` was delivered. Nothing was written.

**Cause.** The lease on the users is checked against the node's own clock. The node learns of the missed time from a log node's first answer, one round trip after it resumes.

**State.** The script passes whenever that answer comes before the requests, which made it look fixed. No local check can tell such a suspension from no suspension.
A fix must confirm each replica read and `PUBLISH` against another machine's clock, as reads on the primary are. That costs a round trip for each,
and ends replica reads on a node that reaches no log node. It has not been built.

**Test.** `tests/regression/documented/resumed_node_serves_deleted_user.py`, an expected failure that depends on a race.

**Review.** An independent model reviewer could not refute that no local check suffices: the queued requests can arrive before any message that shows the missed time.
But the entry names a fix, so this is an open bug with an untried fix. Its cost can be lower than stated: one confirmation covers all requests that were read before it was sent,
and a log node on another machine of the same site can give it, also while that site is cut off.
