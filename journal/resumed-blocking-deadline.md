# Bug: a router's resend of a blocking command ignored the time that it had waited

**Found by** model testers of the router and of the design.

**Symptom.** `BLPOP queue 2` of a user with `nolatepops` took an element after 6 s. A resent `XREAD BLOCK` with `$` skipped an entry if the change of endpoint took over 250 ms.

**Cause.** `RoutedSession` shortened the timeout in the request's bytes, with its own copy of the channel's rule. That copy lacked `nolatepops`, and the channel measured the request's age from its arrival at the new endpoint.
It also changed a command that was only queued in a block, and so the fingerprint of that block's token.

**Fix.** The session passes the start of the wait to the channel, with the request's stamp, and edits nothing. `RemoteChannel::deduct_elapsed_time()`, or the `BlockingCall` of a command across shards, counts from that time.
A command that has waited in the router for 50 ms without a path is treated like a resend, and a resent pop of a client that has left only seeks its receipt.

**Not built.** A deadline that only the primary applies would replace the channel's edit of the timeout too. A primary of 0.5.0 needs that edit, so both would have to exist.

**Cost.** None for other requests. Only the connection's oldest request keeps its age, so one behind it starts its timeout again.

**Tests.** `router/nolatepops_takes_element_after_router_change`, `router/resent_xread_skips_entry` and `ResentPopKeepsTheDeadlineThatItHadInTheRouter`.
