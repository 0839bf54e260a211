# The example returned the whole leaderboard for a page of 0 rows

**Found by** reading.

**Symptom and cause.** `get_standings(0, 0)` passed the stop index -1 to `ZREVRANGE`, which means the last row. Negative arguments counted from the end too.

**Fix.** A `row_count` of 0 returns no rows, and a negative argument raises `ValueError`.

**Test.** `test_seasons_without_a_login_keep_ratings_and_ties`.
