# A script that published over 2 GiB aborted its primary

**Found by** a model tester. It takes a raised `script_timeout`, and a client on another node.

**Cause.** A request's messages are one item, and a link sent all its queued items as one frame. `PeerChannel` asserts that a frame has at most 2 GiB.
The final replies at the end of a term share one frame too. An invalid item on a link within a process also failed an assertion.

**Fix.** `Link::cut_frames()` cuts a batch at item boundaries, and ends the stream of an item that exceeds a frame. An invalid item within a process ends its stream.
A script or block is stopped and undone once it has published 1 GiB, so no valid request produces such an item.

`Link::deliver_item()` keeps its assertion. It connects a gateway with the primary on its own port, and that stream must last for the whole term. Both ends are this process's code, and no client chooses an item's header.

**Cost.** One comparison for each flush. The items are parsed again only in a batch above 2 GiB.

**Tests.** `FramesEndAtItemBoundariesAndAnOversizedItemEndsOnlyItsStream` and `InvalidItemOfALocalFrameEndsOnlyItsStream`. `endpoint/script_messages_abort_primary` needs several GB, so it runs in `make soak`.
