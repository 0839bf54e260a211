# A graceful stop without unknown outcomes

This supersedes the weakened checks in [rolling-upgrades.md](rolling-upgrades.md#what-was-checked).

## Problem

After SIGTERM, a data node handed its primaries over, answered `MOVED` for 200 ms and closed every connection. A request that meets a closing
connection is not executed, but its client cannot know that. A client that learns one slot from each `MOVED` was still sending to the node at that
time. The upgrade test showed this twice, and both times the test was changed instead of the server.

RESP has no message that announces a close, so a request can always cross the end of the stream. A server can only choose a moment at which none is on its way.

## Options

Only the last two were built.

| Option | Verdict |
|---|---|
| Send spare refusals before closing, which answer any request in flight | A client without such a request gets a reply that it cannot match. |
| Leave a small process behind that keeps redirecting | A service manager or a reboot kills it. |
| Redirect for a longer fixed time | The time that is needed depends on each client's rate per slot, and stock clients need almost none. |
| Redirect until no client has needed a redirection for 1 s, and for at most 60 s | Chosen. |
| Close each remaining active connection together with its next reply | Chosen. `MSG_MORE` puts the reply and the end of the stream into one packet, so a client that checks its connection before it sends is safe. |

Closing with the next reply first lost the second request of a pipeline that arrived in two packets, 20 to 400 us apart. The soak test found that, and a trace of 30 stops showed 13 unanswered
reads, 11 of them of this kind. The last turn of a connection now starts 2 ms after its input, and 30 further stops left none. Input that had been read just before the node began to close
still got no delay, which failed 3 of 120 runs of the new test. The connection now closes only after later input, and 240 runs passed.

A probe that ignores `MOVED` would keep the node for the whole minute. Each connection therefore has a small cache of redirected slots, and stops
counting once it repeats one of them after 500 ms. An ordinary request pays nothing for any of this.

## Tests

`test_upgrade.py` again requires that no write of the recorded history has an unknown outcome, and that the game has no error at all. A generator that
follows `MOVED` slot by slot runs across every stop of this release, with direct and site clients. It has 200 players, because the stop lasts until it has used their slots. The four stock
clients must report no failure across a stop, with the settings that never resend. Each test of `test_graceful_stop.py` fails without its change.

The recorder changed in one way: it asks the kernel whether a connection has closed before it uses it, as the pool of redis-py does. Its event loop could
otherwise send on a connection whose end had arrived milliseconds earlier, which no server can prevent.

## What only release 0.2.0 can cause

An upgrade stops each node of 0.2.0 once, and that executable still closes after 200 ms. A client that still uses it then loses its connection. The test
accepts that only for requests to the ports of such a node during its restart, and requires a linearizable history in which they were never executed. The
game reloads its slot map across those stops. Operators can avoid the case by moving the primaries away with `keelkv cluster failover` a minute earlier.

## Limits

- A request can still cross the close of a quiet connection. The chance is about the remaining rate, below one a second, times the round trip. One pipeline did in those 60 stops, so the soak test can fail.
  `clients/request_crosses_close_of_stopping_node` is an expected failure.
- So can a request that a client sends, without waiting for the earlier reply, just as the last turn ends.
- A blocking client that never checks an idle connection fails on its next use, whenever the node has exited.
