# The home runs unchanged handlers on imported keys

## Problem

A script, or a command such as `SUNIONSTORE`, needs keys of several shards in one `store::Transaction`. Its reply and data must be exactly those of the same request in one slot.
The home's own key can have millions of members and be in every request, so it can be neither copied nor locked.

## Options

| Option | Result |
|---|---|
| A handler for each spanning command, on the front | About 30 commands twice, and nothing for Lua. Not built. |
| A private database with all keys | A handler takes one transaction, so the home's large key would have to be shared with it, as in a fork. Each settlement would add a layer to the leaderboard. Not built. |
| Import into the home's database, run, roll back, and apply the home's share again | Each of the home's changes is made, undone and made again. It also loses which writes were incidental, and the order of the `new` and `expired` events. Not built. |
| Import, run, remove only the foreign keys, and replace the effects | Chosen. The home's changes are made once. The undo records of the foreign keys stay until the commit, and cancel out. |

The tables of other shards' slots are normally empty on the home. During a slot move they can have a partial copy, so an import first hides the local entry, and the end restores it.

## Large values that stay

The first design had a special protocol for `LMOVE` and `SMOVE` between two large values, in which the removal is a dry run. That would not have worked inside a block with two moves, or for a pop that reads several lists.
An export instead has only what its commands can observe: the ends of a list, one member of a set, or just the type of a destination. One placeholder element keeps the value from becoming empty,
and makes the translation of an index one comparison. The handlers do not know, and a move between two lists of 100,000 jobs sends two elements.

`XREAD` and `XREADGROUP` are split by key instead, because their streams are large. `XREADGROUP` must change nothing if it fails for one key. A single command then aborts all parts, and a block is repeated with the streams exported.

## Undeclared keys

Stopping a script at its first undeclared key would need one attempt for each key, so a loop over ten players would exceed the 8 attempts. The script instead continues as if the key were missing, for up to 4,096 calls, and is then undone.
A wrong guess only exports a key that the next run does not use.

## What went wrong

| Bug | Found by | Fix |
|---|---|---|
| No foreign key expired during the run, so `RESTORE` of a hash with passed field deadlines showed those fields. | The simulator | Only deadlines from the earliest imported one on are exempt. |
| A block with a token retried for ever. The token's reference counted against the reservation of a part that had only commands, and so had reserved nothing. | The simulator | References do not count. |
| A stopped script let the rest of its block commit, because the offload thread saw only the row of `EXECUTE`, which has no time limit. | Reading | The inner request sets the limit. |
| `MIGRATION RESET`, and so `restore --replace`, deleted the floor. A front that had been paused since its `PREPARE` then committed only the home's part, and answered `OK`. | Fault tests on processes | The reset keeps the table. |
| A nearly full participant refused a `RELEASE` of 7.5 MB like a client's request, at each retry, so an acknowledged key stayed locked. | Tests on processes | No limit applies to that message. Its part reserves three copies of it from free memory, or the request gets `OOM`. |
| `WAIT` inside a block suspended the shared session, which crashed the node. The session did not know that the command was nested. | Tests on processes | Each use of the session during `EXECUTE` counts as nested. |
| During a restore, a read of several slots showed the keys of an emptied slot as missing. Only the first key's slot was tested, and no export. | Tests on processes | Each gets `LOADING`. |
| A read such as `SUNION` waited in `CLIENT PAUSE WRITE`. | Tests on processes | It has a row without the flags of a write. |
| `FLUSHTOKENS` would have deleted the decisions, which share the token table. | Reading | It writes them back in the same record. |

## Test

`tests/integration/server/test_cross_shard_equivalence.py` runs random commands, blocks, scripts and tokens on keys of one slot and of all shards. It compares the exact replies, the values, the deadlines and each key's events.

## Cost

`perf` of `keelkv bench --workload settlement --settle-with script` at 1,100 writes per second gave these shares of `EXECUTE`. The machine was overloaded, and the whole took about 230 µs there.

| Step | Share |
|---|---|
| The script: 30 calls on the hashes, and 10 on a leaderboard of a million members | 43% |
| Importing ten hashes of 1 KB | 25% |
| The token and its ten references | 8% |
| Decoding the request | 8% |
| Splitting the effects, and storing the decision | 6% |

Sending only the fields that a script has used before would save most of the import, at the price of a further attempt for each wrong guess. It was not tried.
