# The updated example undid a season's end of 0.3.0

**Found by** an independent model tester of clients.

**Symptom.** After an update of the example, each login raised `season 1 has not ended`, and a player who had not logged in since then got the unhalved rating back: 1010 instead of 510.

**Cause.** The [fix of the season's end](example-season-end.md) replaced a marker for each season, and a receipt for each player, with a list and a count. Nothing converted the stored keys.

**Fix.** `migrate_seasons` converts them once, and the changelog has that step. It writes only the counts. A season counts as carried over if its receipt exists, if the player's score has changed since, or if the inventory has the halved rating.

**Failed attempts.** The receipts alone expire after 30 days, so a rating would be halved twice. The first version copied each rating from the live leaderboard into the inventory.
A model tester of that fix showed that this erased a match that had settled during the old season's end.

**Limit.** The stored keys do not show a carry-over whose receipt has expired, if only the inventory's rating has changed since. That player's rating is reduced again, as a repeated call did in 0.3.0.

**Tests.** `example/example_ignores_season_of_previous_release`, which fails without the migration, and `example/season_migration_erases_settled_match`.

**Cost.** The backends stop for about four requests for each ranked player.
