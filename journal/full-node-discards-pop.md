# A full node committed a pop and then discarded its reply

**Found by** a model tester.

**Symptom.** Without any fault, one `LPOP` of 30 MB through the endpoint of a full node lost 3,000 of 3,000 elements. Eight clients of a router that pipelined pops of 100 KB on a full node lost 37 of 400.

**Cause.** Memory was checked when a reply was already there, and the only remedy was a disconnection: on the primary's session, at the first part of a large reply, when a connection's output grew, and when its client had not read for 250 ms.

| Option | Outcome |
|---|---|
| Accept each reply of a write | [Tried earlier](replies-with-removed-data.md#what-remained): nothing bounds the memory. |
| Pass the parts of a reply to the socket | It needs credit for each client's parts, and a resend that continues inside the stored reply. A router buffers the whole reply anyway. Not built. |
| Send the endpoint's free memory with each request | Concurrent pops would count on the same bytes, and requests that wait would carry an old value. Not built. |
| Decide before the commit, and then never discard | Chosen |

**Fix.** [Delivery](../docs/contributors/formats/outcomes.md#delivery) has the rules. Three details were not obvious.

- An endpoint on the primary's own node reserves nothing. Its reservations would use the memory that the same writes need for their receipts, and all would wait for each other.
- Only requests that can return removed data protect their connection. A flood of `SET`s still relies on disconnections to free its forwarded requests.
- A protected connection cannot be disconnected for a large read behind its pop, so that read gets `OOM`.

When a primary drops a client for another reason, the endpoint or gateway now delivers the replies that it still expects or has, and closes afterwards.

**Cost.** A write through an endpoint whose reply exceeds 2 MiB, or 1/64 of that node's available memory, takes a further round trip and is executed twice. Pipelines of large pops on a full node wait for ticks of 50 ms.
A client that does not read holds its replies for 10 s instead of 250 ms. Each write pays a few comparisons, which were not measured. Before cluster version 5, an endpoint accepts such replies without a reservation, and can exceed its memory limit.

**Tests.** `ReplyDeliveryTest`, `LargePopCommitsOnlyIfTheEndpointHasMemoryForItsReply` and `AbortOnOneShardKeepsThePoppedElementOfAnother`.
On running clusters: `memory/pop_on_full_node_loses_elements`, `memory/pipelined_pops_on_full_node_lose_elements` and `memory/full_endpoint_node_loses_popped_element`.
