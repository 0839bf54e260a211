# Testing mechanisms in pairs

## Problem

Commit b709372 had passed 21 million checked operations under 1,300 faults. Version 0.2 had passed a similar check, and a review then found 30 faults in it,
nearly all where two mechanisms meet. Random histories use small values, clients that never leave, and nodes far below their limits.

## Method

A model that had written none of the code read it, one pair of mechanisms at a time, and tried each suspicion with a few commands on a running cluster. It then read
each fix and each new commit in the same way. This found 22 groups of faults in 80 minutes. Five of them came from commits made during those minutes, mostly from fixes.

## Findings

| Pair | Result | Cause | Fix |
|---|---|---|---|
| **Loss and wrong answers** | | | |
| Resends, closed clients | A closed client's `BLPOP` took an element | A new stream resent every unanswered request | The gateway withholds it, and tells the primary of the end of input. That also cancels a long read. |
| Gateways, graceful stop | 12 of 452 elements were popped for nobody | The gateway closed the connection a round trip before the primary knew | It waits until the primary confirms that the command will take nothing. |
| Gateways, moving copies | Blocked pops got `UNCERTAIN`, and lost elements | The old copy was dropped with requests in flight | It redirects them through the primary, and the controller waits for it. |
| Flow control, closed clients | An element was popped for a closed client with over 256 KiB of further requests | The end of input lay behind unread bytes | The socket reports the peer's close at once. |
| Restore, tokens | A resent payment was skipped, or paid twice | Only a repair of selected keys touched tokens, and it only deleted them | [Tokens are restored with their writes.](key-repair.md) |
| Tracking, tokens and `MULTI` | A cache stayed stale for good | Wrapped reads were not tracked | [They are.](client-tracking.md) |
| Large requests, migration (new) | A 5 MiB `SET` passed the migration's fence | It skipped the attempt on the worker, which has the check | The check applies to it too. |
| Split transactions, ACL (partly new) | A revoked user ran commands, and a deleted one crashed the node | Connection commands were checked before the block waited | They are checked when they execute. |
| **Outages** | | | |
| Compression, [returning copies](returning-copies.md) | Reads alone unloaded healthy replicas | The expanded primary's size was taken for the replica's | The comparison accounts for compression. |
| Receipts, full disks | `GETEX` filled the space that is kept for `DEL` | Each receipt logged a 500 KB reply | A receipt then holds at most 256 bytes. |
| ACL, rolling upgrade | Nodes of version 0.2 disabled a user | Its rule named a new command | Such a rule is refused until finalization. |
| A failed route, handovers | One site got errors until the next handover | Its gateway waited for the old primary | An unopened stream follows the last elected node. |
| A failed route, slot moves | Frozen slots stayed down | Move messages had no path through the third site | They and Pub/Sub use it. |
| Compression, slot moves (new) | A resharding never ended | A copied key was exported in its compressed form. The digest refused it. | It is expanded, and reading compressed bytes as a value aborts. |
| Lagging copies, slot moves | Up to 258 redirections between two gateways, or a false `CLUSTERDOWN` | A copy and a map that lag decided on ownership | The target's primary decides, and a source remembers all its moves. |
| Restore, large commands (new) | A restore or a repair failed | A token exceeded the record limit, or lay in a skipped group | Both are handled. |
| **Memory limit and stalls** | | | |
| Forwarding, large replies | One `GET` took a gateway to 158% | Three copies, none reserved | The buffers change owners instead, and the size is announced and reserved. |
| Large writes, the budget | One `SET` of 60 MiB took 553 MiB | Copies in the append path | [Such a request runs on a fork](large-commands.md), which reserves. |
| Compression, writes that only remove | 333% of the limit; stalls of 0.5 s on replicas | Expansion was neither bounded nor counted as work | [It is both](compression.md), and commands that need no value do not expand it. |
| Tracking, Pub/Sub, `MONITOR` and idle connections, the budget | Up to 450%, and `OOM` for other writers | Their buffers were outside it | [They count](memory-budget.md), and idle ones are freed. |
| Server commands, `MULTI` | 20,000 `COMMAND` calls caused a failover, as did a `CLIENT LIST` with 9,000 filters | Only data commands had work limits | Both have limits. |

## Why earlier tests missed them

The four losses of popped elements have one cause. The checkers verify what clients receive, and an element that is popped for a closed connection is received by
nobody. The new tests count it: pushes must equal pops plus the list's length. The memory tests generated commands on a direct address and on uncompressed
data, so they met neither the gateway's buffers nor expansion. Each test of a failed route kept its primary and its slots where they were.

## What found nothing

- About 12,000 random pipelines gave the same replies on direct and site addresses, under about 300 faults.
- About 150,000 operations matched Valkey, with compression, expiry, forks, resharding and restore.
- Site clients got no error from 14 kinds of fault in another site, with 13 kinds of request.
- Migration under faults, mixed versions, forced recovery, wrong wall clocks, and load shedding with tokens and failovers behaved as documented.

## Not fixed

- While a site's copies lag during a resharding, its two gateways can redirect `SSUBSCRIBE` to each other until they catch up. A lag of 30 ms gave 61 redirections. This was [fixed later](shard-channel-redirection-loop.md).
- A reply or a publication of 200 MB inside a transaction or script stalls a gateway's worker for 0.3 to 0.5 s. The reply was [fixed later](split-block-copies-reply.md).
