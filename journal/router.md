# The router

## Problem

A stock client resends when its connection breaks, and a resend has no identity. When a site's own data node crashed, ioredis applied up to 15 increments twice.
No server can prevent that, so the socket must be held by a process that fails only with the client. The shard's side was [modelled first](outcomes-without-a-copy.md).
[The contributors' page](../docs/contributors/router.md) describes the result.

## Decisions

Only the chosen options were built, unless a row says otherwise.

| Question | Option | Why not |
|---|---|---|
| How the router matches replies | It parses replies | It would have to know pushes, `CLIENT REPLY`, and how many replies a `SUBSCRIBE` has. |
| | **The endpoint ends each chunk with a count of answered requests** | |
| Who knows a session's state | The router replays `AUTH`, `HELLO` and the like | It would keep passwords, which may have been rotated, and could not tell which commands had succeeded. |
| | One ticket with everything | An open block or 100,000 subscriptions would be sent again with each change. |
| | **A signed ticket for the small state, and replayed requests for the large** | |
| The tickets' key | Derived from the user's password or ID | The first changes, and the second is an LSN. |
| | **A random entry of the cluster map** | |
| Stamps | The router's wall clock | One application machine with a wrong clock would raise every shard's horizon. |
| | **A counter that follows the endpoint's clock** | |
| The timeout | The router has a command table | It still could not see that a request waits behind another client's large command. |
| | The router trusts a live endpoint | A resend starts the endpoint's timers again, and authorization alone can take 2 s. |
| | **It asks whether a late request is exempt** | |
| Takeover | `SO_REUSEPORT` | Closing the old socket resets its queued connections, and a router of another cluster would silently share the port. |
| | **The old router passes its socket on, if the cluster is the same** | |
| Connections to the endpoint | Several | One thread with one link forwards far more than one application machine sends. One endpoint worker then has all its clients, which limited a router to about 400,000 game operations/s beside the rest of the peak. And `REDIRECT` needs both sessions on one link. |

**A request that crashes endpoints** is resent to each in turn. A rule that gave up after failures in two sites was written and removed: a reset of all of the router's connections
looks the same, and is far more likely. Stock clients would carry such a request to every node too.

## Bugs

| Bug | Cause | Fix | Test |
|---|---|---|---|
| After a crash, `INCRBY key 1` failed, and `SET key 5` stored `4.859`. | The endpoint subtracted the elapsed time from a resent request's timeout, with a function whose earlier caller had only passed blocking commands. The first tests resent only `INCR` and `GET`; redis-py found it. | The function checks the command. | `test_resend_shortens_the_timeout_only_of_a_blocking_command` |
| A router left a silent site, and at once returned to its standby there. | That link's heartbeat had not timed out yet. | A planned change needs a link without a late heartbeat. | `SilentSiteIsLeftInOneStep` |
| A router stayed on an endpoint whose site was cut off, and its clients got errors. | The endpoint still answered heartbeats. Its links time out after 1.2 s, and its lease on the users after 10 s. | While a request is late, the node asks the system log's members every 20 ms, and reports itself as isolated after 80 ms without a quorum. Otherwise that costs two queries a second for each node that has routers. Confirming the users instead would also fail during an election in a healthy site. | `test_router_leaves_an_endpoint_that_is_cut_off_and_returns` |
| After a loss of the log's quorum, replies took up to 2.8 s. | The primary reported each waiting request as running, which restarts both timeouts. | It reports nothing while its commits stall. The router first asks after half of its timeout; after a third, the last report could still count, and `EVALSHA` took 2.08 s. | None, because tests assert no durations. Kill two log nodes under a load of `INCR`. |
| A subscriber got messages twice at a drain, or at the return to the nearest endpoint. | A message had passed the old endpoint, and reached the new one after the subscription. | Messages have a source and a sequence number, which costs up to 20 bytes for each broadcast. A barrier to all nodes would wait for the failed one, and times would depend on clocks. | `test_message_that_reaches_the_next_endpoint_late_is_not_repeated` |
| A publisher's messages arrived out of order. | Messages are ordered only for each sending node. | Receivers drop a client's message of an earlier generation once they have had a later one. Waiting instead would not help behind a paused node. | `LateMessageOfAnEarlierPathIsDropped` |
| A tracking client cached a stale value. | The invalidation of all keys preceded the stored reply of a resent read. | Another follows the replies of resends. | `test_stored_reply_of_a_tracking_client_is_invalidated` |
| After a short program's router had taken over, nobody listened. | The replaced router had closed its socket. | A router with a program takes no part in takeovers. | `test_router_with_a_program_takes_no_listener_and_can_select_a_port` |
| A subscription returned after `RESET`. | The next `SUBSCRIBE` of the pipeline hid the change of the subscriptions' size, by which it was noticed. | `RESET` always replaces the list. | `test_subscription_that_a_pipelined_reset_has_ended_stays_ended` |
| A resolved `XREAD` timed out early. | The endpoint and the router both deducted a delay. | The update says how old its timeout is. | `ResendsTheResolvedFormOfABlockedRequest` |
| The receiver of a `REDIRECT` kept a stale cache after an outage, and an invalid ID after any change. | Only trackers were closed, and applications watch only the receiver. | A subscriber of `__redis__:invalidate` is closed at each change. A RESP3 receiver needs no subscription, so the tracker's update names it, and the router closes both in an outage. A flag on the receiver itself could reach the router after the tracker's first reply. | `test_subscriber_of_invalidations_is_closed_because_its_id_changes`, `clients/routed_redirect_receiver_misses_outage` |
| A committed block got `EXECABORT`. | The new endpoint refused its only write or its `MULTI`, so the block did not count as writing. | Every rejected resent block gets `UNCERTAIN`, and a refused resent `MULTI` ends the session. | `test_executed_block_is_not_reported_as_refused` |
| An acknowledged `HELLO` or `SUBSCRIBE` was lost. | A chunk had no update while a later request was delegated, out of a wrong fear that it had changed the state already. | Each chunk has its update. | `test_state_is_kept_while_a_command_for_all_shards_waits` |

## Cost and waits

`bench/router_faults.py --rate 20000` ran on a 32-core machine that other work had overloaded, with a load average of about 100. The waits are therefore upper bounds, and none is at the peak.

| Load | CPU time of the router for each request |
|---|---|
| 16 connections with pipelines of 128 | 0.53 to 0.61 µs. A prototype took 1.4 µs. |
| 1,000 connections without pipelines | 14 to 15 µs |
| One connection | 59 to 75 µs, with the heartbeats, at about 400 requests/s |

| Fault | Longest wait: median and maximum of 3 runs |
|---|---|
| None | 131 and 147 ms |
| The endpoint's node crashes | 57 and 165 ms |
| It pauses | 176 and 185 ms |
| It stops; it is drained | 63 and 140 ms; 89 and 134 ms |
| Another data node crashes; a log node does | 49 and 64 ms; 73 and 97 ms |
| The endpoint's site pauses; it is cut off | 196 and 274 ms; 197 and 246 ms |
| Another site is cut off | 178 and 205 ms |

No request failed. A pause first took 261 and 275 ms: the paused node was also the new endpoint's relay, so two silence timeouts passed in turn. `Attach` now names the silent node.
