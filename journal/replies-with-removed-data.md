# A failover lost the element of a pop whose reply was not stored

## Problem

A resend gets its reply from the receipt of its write. A receipt [omitted a reply](outcomes-without-a-copy.md#large-replies) above 32 MiB, above 1 MiB on a nearly full node, and above 256 bytes on full disks
or beside many unacknowledged ones. A site address omitted any above 1 MiB. If the primary failed before such a reply had arrived, the pop got `UNCERTAIN`, and its element was gone.

`tests/fault/test_removed_replies.py` kills the primary while only one log node has the pop's record. Each of its nine cases failed.

## Options

| Option | Outcome |
|---|---|
| Refuse every pop whose reply the old limits omit | A full node or disk could not be drained of elements above 1 MiB or 256 bytes. |
| Let it wait within the old limits | A crashed endpoint acknowledges nothing for five minutes, and a client of a router that does not read acknowledges nothing at all. Either would stop all large pops of the shard. |
| Store it beyond the old limits, wait at higher ones, and refuse only what can never fit | Chosen |

The old limits remain for the replies that a client can get again: those of list moves, stream commands and requests with a token. The flags of a script or a block do not show whether it removes its reply, so each that writes counts.
Measuring the removed bytes would miss a `GETSET` with a value of the same size.

- **Memory.** A large receipt reserves three times its reply from the margin of large writes, and needs the reply's own memory too. Writing an element takes about six times its size, so a queue that has filled its node can be popped.
  The receipt is now built in its record, which saves one copy. A node that a queue of 1.5 MB elements has filled stays within 110% while it is drained across a crash.
- **Disks.** A pop logs its element again, and that counts toward what a shard may log for each snapshot inside the headroom. Pops therefore drain such disks at 1/64 of the shard for each snapshot, where they logged about 60 bytes each before. If the next snapshot does not fit, [they stop](pops-on-full-log-disks.md). `LTRIM` is as fast as ever.
- **The table.** Origins with a stream may take only 52 MiB of it, so that a crashed one leaves space. Above the old limits a client has one reply at a time.
- **The wait.** The write is undone, and asks again at each tick with the size of its last reply, so it does not execute in vain. The offload thread cannot wait, because a paused shard logs no deletion. A record group waits before its commit.
  A waiting write makes the next tick delete every acknowledged reply, which could otherwise take a second. A large reply also counts as several toward the endpoint's next list of pending stamps.

A reply beside over 65 MiB of effects was not even kept in the primary's memory. It is now, unless it has removed data, in which case the write is refused.

## Cost

A write with a reply of up to 256 bytes pays three comparisons more. This was not measured. A large pop through a site address now logs its element a second time.

## What remained

The reply was safe on the primary, but the node that holds the client's socket must buffer it whole. If that node had no memory, it disconnected the client, and the element was lost.
[A later change](full-node-discards-pop.md) fixed that, after these attempts had failed.

| Attempt | Result |
|---|---|
| Give a write's reply the margin of replies, 6%, instead of 4% | Kept. It only moves the threshold. |
| Accept a write's reply whatever the budget says | The script passes, and one reply of 40 MB takes the node to 408 MiB of 384 MiB. Nothing bounds the number of such replies, so a second one would pass 110%, and a node that the kernel kills loses the replies of all its clients. |

Two designs were not built. A request could carry the free memory of its endpoint's node, but concurrent pops would all count on the same bytes. An endpoint could pass each part of a reply to its socket, but a failover in the middle would then have to continue inside the stored reply.

If crashed origins hold nearly the whole table, which needs over 50 MiB in flight at their crash, writes with replies above 256 bytes get little space, or `OOM`, until those origins expire.

## Review

An independent model reviewer confirms that both attempts are real, and that the remaining loss is a trade-off and not a proved limit. The element is still in the shard's receipt when the endpoint disconnects its client,
so the second of the unbuilt designs would end the loss. Blocked pops of 3 MB, also across shards and in blocks, kept every element across a crash of the primary, through an endpoint, a router and a site address.
