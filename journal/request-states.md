# One state machine for a request, and a bound on every wait

## Problem

A request could be deferred, suspended, blocked, or several of these at once. Six classes set or read those flags, and each waiting
cause decided for itself whether it timed out. The wait for a key lock did not, on the reasoning that a lock lasts only as long as its write.
Then a change layer was never merged, and a `ZRANGE` that waited for it got no reply at all. No test had kept a lock for ever.

Its siblings had no bound either: the wait for a free fork, for a turn on the offload thread and for the deletion of expired keys, and a fork that
is interrupted again and again. Causes that each have a timeout could also alternate without end, as in a series of slow scripts.

## States

`RequestState` has seven values, and `ClientExecutor` makes every transition through one checked function. A fork and the offload thread
start in `start_slow_request()` and return through the same two calls. They remain two mechanisms, because a script has no known keys to fork.

I considered taking a slow request out of the input buffer, so that it would not be submitted again just to be consumed. A fork can be interrupted, and the
request must then pass authorization and routing again, for which the executor would need a second copy of up to 512 MiB. It stays in the input.

## The bound

| Option | Result |
|---|---|
| `write_timeout` for every cause | Every reader of a large command's destination would fail after 1.5 s, although such a command may take many seconds. |
| A timeout for each cause | The next cause would lack one, and alternating causes would stay unbounded. |
| A setting | It would be one more setting that has to agree with `write_timeout`. |
| **One limit of 20 times `write_timeout`, where the request enters `kWaiting` or `kRunning`** | Chosen. The shorter limits of the single causes stay. |

The request has had no effect at those two points, so `CLUSTERDOWN` is true. `TRYAGAIN` would describe it better, but the manual promises never to send that.

An expired limit also covers the requests that were already behind it. Otherwise a pipeline of a hundred requests for a locked key would take 50 minutes.
A request that succeeds resets the limit, so a pipeline of slow commands that makes progress is not refused. `CLIENT PAUSE` and the
timeout of a blocking command do not count, because a user has chosen those durations.

A running fork has no timeout. Its duration depends on its own input, and a timeout would make a large enough command impossible.
[large-requests.md](large-requests.md#a-timeout-for-every-large-command) supersedes this.
