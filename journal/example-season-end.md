# The example's season end restored old ratings and reversed ties

**Found by** an independent model tester of clients.

**Symptoms.** A match that settled after the season's end put the unhalved rating on the new leaderboard. A player who had held a rating since the season's end ranked after one who reached it later. A rating that was published during the end vanished until the next login, and a second season's end then reduced it twice.

**Causes.** Only a login halved the inventory's rating. `ZUNIONSTORE` with `WEIGHTS 0.5` also halved the inverted time in the score.

**Fix.** Each player has a count of the seasons that are carried over, and every payout and publication first applies the missing ones. The publishing script refuses a rating if another season has ended since. A script halves the frozen leaderboard page by page and keeps the times. Meanwhile a match writes to both leaderboards.

**Failed attempts.** No score layout survives a linear halving: an odd rating leaves half a unit in the time part, which overflows into the rating after a few seasons. Scaling new times by 2^-seasons keeps the order, but loses a bit of precision each season. Rewriting the score at login leaves absent players in the wrong order.

**Tests.** `example/match_after_season_end_restores_old_rating`, `example/season_end_reverses_tie_order`, `test_seasons_without_a_login_keep_ratings_and_ties`. `test_season_ends_once_after_crash_at_each_step` now also requires that the time part of a score is unchanged; it used to expect the halved one.

**Cost.** A season's end takes one request for each 500 players, and a payout takes about six more reads.

**Outdated ratings.** A delayed backend could publish an old rating and then crash. A version in the player's slot prevented that, but a repair of the player set the version back, and the leaderboard then ignored the next matches: 1,500 against a rating of 970. A backend now takes a number from a counter in the leaderboard's slot before it reads the rating, and the highest number wins. That costs one more request for each publication. The tests are `example/example_leaderboard_ignores_matches_after_repair` and `test_delayed_backend_that_crashes_leaves_no_outdated_rating`.
