# GLIDE's subscriptions paused after a gateway's restart

Found by an independent model tester of stock clients.

## Symptom

Up to a minute after its site's data node had restarted, a GLIDE subscriber on a site address received nothing for about 3.9 s per channel: 7.9 s with
two channels, and 34.7 s with nine. With direct addresses the gap was 0.1 s.

## Cause

During the restart, the client subscribes on a gateway in another site. That port keeps its subscribers when it leaves the site's `CLUSTER SLOTS`.
At its next topology check, GLIDE 2.6.2 drops the connection, and then tries to unsubscribe each channel at that address before it subscribes again.

## Attempts

Closing the subscribers' connections with `CLIENT KILL TYPE pubsub` left the same gap.

## Fix

A former gateway ends all subscriptions of a connection that has named its library as GLIDE, with unsolicited confirmations, and answers its new ones with `MOVED`.
GLIDE then fetches the topology and subscribes on the new gateway. Other clients keep their subscriptions, because some would never renew them.

## Cost

One gap when the gateway changes, of 3.1 s with nine channels. GLIDE compares its subscriptions every 3 s.

## Tests

`clients/glide_subscriber_stays_on_former_gateway`.
