# Sharing a value that has many changes

This replaces the rule "there is only ever one layer" of [large-commands.md](large-commands.md).

## Problem

Sharing a layered value cloned its changes. A fork therefore waited until they were merged, and `COPY`, which cannot wait on a replica, cloned them on the worker.
After a removal of 1.4 million members, that stalled every copy's worker for over 100 ms. The wait was worse: it never ended in
[two cases](random-thresholds.md).

## Options

| Way | Outcome |
|---|---|
| Send such a `COPY` to a fork, which waits for the merge | Kept as the last resort. Alone, it leaves the endless wait, and a replica whose merge lags still stalls. |
| Clone the changes on the fork's thread | Not built. The changes would have to be frozen first, which is another layer. |
| Make the whole layered value the base of a new layer | Chosen. The layered classes use their base through the container's own functions, so only one of them needed a change. |

Up to 512 KiB of changes are still cloned, because each layer slows reads. A lookup by rank makes three such lookups in the layer below. So requests
stop at three layers and wait, and a replica may add a fourth. The merger removes all layers but one even from a copy that is never written, so that wait ends.

Two details follow. `COPY` marks every base of the stack as copied, because the merger would otherwise wait for a view that never ends. And a
background clone of a base is discarded if a new layer has covered that base meanwhile.

`COPY` inside a large `MULTI` also locked its source, only because the command table did not say which key it writes.

The `COPY` row of [slow-replay.md](slow-replay.md) has the result.
