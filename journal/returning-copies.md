# A returning copy that does not fit

## Problem

An unreachable node must not stop writes, so its shards keep growing up to the limits of their other nodes. With several data nodes
in a site, or unequal limits, the sum can exceed the returning node's `max_memory`. It replayed everything regardless.
[independent-check.md](independent-check.md) listed this as a caveat.

## Options

Only the last was built.

| Option | Objection |
|---|---|
| Count the unreachable node's last known free memory | A failed machine would stop writes. |
| Pause the feed at the limit | The copy would never see the deletions that make it fit, and the full node would stop the writes of all its shards. |
| Drop the copy at the limit, and retry after a delay | Each retry fills the node, and fails other shards' writes. |
| Decide from the primaries' sizes | Chosen. A returning node gets them with its peers' status, long before it has loaded that much. |

If the sizes add up to more than 102% of the limit, the node empties its largest copies that are loading or far behind, and reports
them. A copy whose shard has no primary elsewhere is never emptied. The shard continues on two copies, and its log is unaffected.

Deleting data is not enough to let the copy return, because the old snapshot and the log lead through the size that did not fit. So once
the shard fits into 95%, the node asks for a snapshot after the last change, and rebuilds from that.

## Result

In `test_budgets.py`, a node with 192 MiB returns to a shard of 250 MiB. It stays within 110%, writes continue, and the copy serves again after
four fifths of the keys are deleted. Release 0.2 loads all of it.

## Limits

- The controller does not move such a copy to another node by itself.
- If a shard grew and shrank again while the node was away, the node notices only its own size, up to half a second late.
- After a restart of every node with a limit below the data there is no primary, so every copy loads: `memory/full_restart_with_lower_limit_exceeds_max_memory`.
  No node can both hold that data and keep the limit. Leaving every copy empty would stop the shard, and with it the deletions that make it fit.

**Review.** An independent model reviewer finds a trade-off in the last item, and no proof that a fix is impossible. A copy could stop loading at 110% and say so in `status`.
The log keeps the data, and a restart with a higher limit would end the outage. That has not been tried. Its risk is that the peak of a replay stops a shard that fits.
