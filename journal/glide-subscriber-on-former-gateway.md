# GLIDE's subscriptions pause after a gateway's restart (open)

Found by an independent model tester of stock clients.

## Symptom

Up to a minute after its site's data node had restarted, a GLIDE subscriber on a site address received nothing for about 3.9 s per channel: 7.9 s with
two channels, and 34.7 s with nine. With direct addresses the gap was 0.1 s.

## Cause

During the restart, the client subscribes on a gateway in another site. That port keeps its subscribers when it leaves the site's `CLUSTER SLOTS`.
At its next topology check, GLIDE 2.6.2 drops the connection, and then tries to unsubscribe each channel at that address before it subscribes again.

## Attempts

Closing the subscribers' connections with `CLIENT KILL TYPE pubsub` left the same gap.

The former gateway could send an unsolicited `sunsubscribe` while it is still listed. That has not been built: a client that does not
subscribe again by itself keeps receiving messages today, and would then lose its subscription for good.

## Tests

`clients/glide_subscriber_stays_on_former_gateway` is an expected failure.
