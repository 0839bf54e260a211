# `KEELKV ROUTE` and routers escaped the limits before authentication

**Found by** a model tester.

| Symptom | Cause | Fix |
|---|---|---|
| 300 connections without a password took a node to 343 MiB of 128, and all writes got `OOM`. | A router's link may buffer 1 MiB of input and 16 MiB of output, and nothing counted it. | The links of a port that have had no authenticated session share 4 MiB. The one that has buffered for longest is closed. |
| One such connection opened sessions up to `max_clients`. | Sessions cost their router nothing. | From 90% of that limit on, such a link gets one session, and those with a user's ticket. |
| The first frame named every data node. | A router needs that list, and has no password. | From cluster version 5 on, the list follows the first authentication. A router keeps the list that it has. |
| Clients without a password made a router evict an authenticated one. | The router had one input limit for all. | The endpoint reports which sessions lack a user. The router closes one whose incomplete request exceeds 256 KiB, or pauses it while an `AUTH` may be unanswered. |

A small frame limit before authentication was not possible: `Attach` can have 250 kB, and a client may pipeline a large value behind its `AUTH`.
A fixed number of sessions would refuse the connection pool of an application that starts with its router.

**Cost.** With a password, a router knows only the endpoints of `--address` until one of its clients has authenticated.

**What remains.** The buffers of an authenticated link are still outside the memory budget, and `CLIENT LIST` shows no link.

**Tests.** `security/unauthenticated_route_fills_node_memory`, `security/route_shows_nodes_before_auth`, `security/router_buffers_large_request_before_auth`,
`LargeRequestOfAnUnauthenticatedClientWaitsForAuthOrIsRefused`, `PartialDirectoryKeepsTheLearnedEndpoints` and `test_router_without_an_authenticated_client_cannot_use_up_max_clients`.
