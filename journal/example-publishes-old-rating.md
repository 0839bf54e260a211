# The example backend published an old rating

Superseded by [the example with one script for each request](example-transactions.md).

Found by an independent model tester of clients.

**Symptom.** A backend that was delayed in `resume_pending_work` set a player's leaderboard rating back from 1000 to 100. A season that ended then
kept 100 for good, and carried over 950 instead of 500. A repeated old match could also publish the current rating with its own time, which changed the order of ties.

**Cause.** `_publish_rating` reads a rating in one slot and writes it to another. It read the rating again afterwards and corrected a stale write, but a season's end or a crash could come first.

**Fix.** Each change of a rating increments a version in the player's slot, and stores the match's time there. The leaderboard's script ignores a version below the last one that it has seen.

**Tests.** `example/example_resumed_match_publishes_old_rating` and `test_repeated_old_match_publishes_the_time_of_the_current_rating`. Both fail without the fix.

**Cost.** One small hash for each ranked player, and one hash field in the leaderboard's slot. A publication takes three requests less.

## A read from before a whole restore

A whole restore sets the counter of reads back. A backend that was delayed across it published an undone rating with a number above the counter, and later ratings were dropped until the counter had passed it.
The script now refuses a number above the counter, and the backend reads again. **Test:** `example/example_delayed_backend_freezes_rating_after_restore`. **Cost:** one `GET` in the script.

That refusal missed a counter that had passed the number again, and the undone rating then stood until the player's next match. The number is now stored under a random ID, which a restore
to an earlier time removes. The ID alone is not enough: a restore can keep it, and undo the rating that was read after it. So the backend also reads the rating before it stores the ID, and starts again if the two differ.
Reading again after the publication was rejected, because a crash in between would leave the undone rating.

**Test:** `example/example_publishes_undone_rating`, with both orders. **Cost:** one more read for each publication, and a hash field that expires after an hour if the backend crashes.
