# A router carried a crashing request to every node

**Found by** a model review. No request is known that crashes the release build; the test uses a crash point.

**Cause.** An endpoint stops resending a request after [two nodes have stopped](resent-crash.md) with it. That count ends with the endpoint, so a router's resend started again at 0.

**Fix.** The next endpoint counts the sites that have lost a data node while the request waited: those whose control links have closed and not reopened, and that of the router's broken path.
With two, the session's resends only seek their receipts, and otherwise get `UNCERTAIN`.

| Option | Objection |
|---|---|
| The router counts its broken paths | [Built earlier and removed](router.md): a reset of all its connections looks the same. It also misses a primary that was not its endpoint. |
| Count nodes | The failure of one site with several nodes would fail requests. |

**Cost.** If data nodes of two sites crash within one request's timeout, and one of them is the router's endpoint, the requests in flight without a receipt get `UNCERTAIN`.

**What remains.** A command that the endpoint executes by itself is still resent to each. So is a slow request whose progress report has restarted its timeout between the two crashes.

**Test.** `test_router_does_not_carry_a_crashing_request_to_the_last_node`.
