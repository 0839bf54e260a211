# The test of a failing relay often failed an unused node

**Found by** a model tester, in 1 of 2 runs of `tests/fault` on a loaded machine: `test_clients_get_no_error_while_a_node_fails[relay]` counted no resent request.

**Cause.** A killed or terminated relay causes a resend only if a request is in flight. After the kill, the endpoint avoids that relay for 2 s, so the next faults often hit a node that it did not use.
In 14 runs, the kill caused no resend in 2, the pause in 8, and the termination in 7. The product is right.

**Fix.** Before each fault, the test waits until the node's `keelkv_gateway_requests_total` rises. A paused relay then receives the next request, so the test also requires a resend for that fault by itself.

**Test.** `tests/fault/test_endpoints.py`. The three roles passed 20 of 20 runs at a load of 110 to 130 on 32 cores.
