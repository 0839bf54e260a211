# The updated example undid a season's end of 0.3.0

**Found by** an independent model tester of clients.

**Symptom.** After an update of the example, each login raised `season 1 has not ended`, and a player who had not logged in since then got the unhalved rating back: 1010 instead of 510.

**Cause.** The [fix of the season's end](example-season-end.md) replaced a marker for each season, and a receipt for each player, with a list and a count. Nothing converted the stored keys.

**Fix.** `migrate_seasons` converts them once, and the changelog has that step. It takes each rating from the live leaderboard, which is right whether or not the player has logged in.

**Rejected.** Reading the old receipts: they expire after 30 days, so a rating would be halved twice.

**Test.** `clients/example_ignores_season_of_previous_release`. It fails without the migration.

**Cost.** The backends stop for two requests for each ranked player.
