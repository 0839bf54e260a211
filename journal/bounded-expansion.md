# Bounding the expansion of compressed keys

## Problem

Independent tests found four faults in [compression](compression.md). The earlier tests used only the generator's commands, on values of at most 12 KB, with a primary and replicas of similar size.

| Fault | Result |
|---|---|
| Every lookup expanded its key. | On a node of 192 MiB, `WATCH` of 1,000 keys reached 416 MiB, and `DEL` of 500 stalled the worker for 488 ms and got `OOM`. |
| A key with an uncommitted write cannot be compressed, and a field deadline prevented that for good. | A pipeline of `HDEL` reached 257 MiB, and one of `HEXPIRE` stayed at 640 MiB. The memory limit refuses neither command. |
| Replay did not count decompression as work. | One script stalled the replicas' workers for 550 ms. |
| A replica's future size was taken from its primary, which reads had expanded. | Healthy replicas were [emptied](returning-copies.md) on nodes that were 58% full. |

## Decisions

**Lookups without the value.** Commands that use only a key's type or deadline, or take its whole value, leave it compressed. An undo record can then point to a compressed entry, which the
first design excluded, so an expansion redirects those records. A Key that expands itself on first use would have needed no change in the handlers, but then every getter could throw at the work limit.

That change had a sibling which I missed. A slot move exported a key that a script had just copied, and sent its block as a string. Only the move's digest check stopped that.
`Entry::get_string()` now aborts for a compressed entry, in a branch that it already had. That check at once found a second such read, in the estimate of replay work.

**A backlog of expansions.** Writes wait for a commit while 2 MiB of once compressed keys are uncommitted. Compressing at the end of each transaction would need no waiting, but fails for a value that an undo record
shares, as after `HDEL` and `EXPIRE` in one block. With one limit for all, another client's write once timed out behind a pipeline on a loaded machine. A client without a write in flight now has twice the limit.

**Field deadlines.** The block's header has the earliest and the last one, which is all that the sweep and scans need. Refusing `HEXPIRE` at the limit would have been less code, but a job that gives idle players
a lifetime would still have filled every node.

**Sizes of copies.** The header also has the key's uncompressed memory, so each copy reports what it saves. Serialized sizes would not do, because a sorted set takes up to three times its serialized size.
Copies are compared by their uncompressed sizes, and a future size is predicted from the copy that saves the most.

**Large values stay uncompressed.** The game's strings end at 256 KB, and its inventories at about 1,500 small fields. Both are within the limits of 384 KiB and 2,048 elements.

## Result

All of the tests' cases now stay within 110% of the limit, without a failed write. `test_compression.py` has them, and a login storm, a scan, a promotion, a rebuild and a slot move on nodes whose peak is 83 to 94% of the limit.
A first version of that test had 31 MiB more ballast, and failed with `OOM`. Its primary was at 93 to 97% with nearly every player compressed, of which 70 to 80 MiB
were the process and its buffers. I lowered the ballast, so a storm on a node that full can still get `OOM`.
