# The example settles and trades with one script each

**Problem.** Without transactions across slots, the example committed a record of pending work, ran one script for each player, and copied each rating to the leaderboard with a numbered read.
A match took about ten requests for each player, a traded item was in neither inventory between two steps, and three fixed bugs were races of that copy.

**Decision.** A settlement and a trade are one script each, on the standalone endpoint. Pending work, its recovery and the numbered reads are gone.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Applying a resend once | The receipts of the previous version, among each player's keys | An idempotency token is shorter. But it would not recognize a match that the previous version has paid, so a resend across the upgrade would pay twice. |
| The client | `redis.Redis` | `redis.RedisCluster` refuses a script with keys of several slots before it sends it. |
| The final standings of ended seasons | The script names them itself. They have the leaderboard's hash tag. | Declaring them takes a read of the ended seasons first, and a retry if one ends in between. |
| A quantity that a trade would raise above its limit | The trade is refused. | The saga had to stop at the limit, because it had already taken the item. That destroyed gold. |

**Tests.** `tests/clients/test_game_backend_example.py` loses the reply of each request, and reads four inventories while an item circulates. The regression scripts of the races now resend whole matches, also across a restore.
