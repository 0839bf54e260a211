# One wrong clock decided the times of an archive

Found by an independent model tester of backup and restore.

## Symptom

With one log node down and the backup on the machine of another, a wrong clock there made a restore lack acknowledged
writes, or include a later `FLUSHALL`, with exit status 0.

## Cause

The backup's own clock decided between two log nodes, so one machine had two votes. So had two log nodes on one machine.
Objects then got windows that ended before they began, and a restore trusted them.

## Fix

Each site has one vote, and the backup has none, because it cannot know whose machine it shares. Of two sites, the
earlier clock starts a window and the later ends it. If they differ by more than 10 s, the round fails. An inverted
window in an existing archive is ignored.

## Tests

The regression tests `one_wrong_clock_hides_archived_writes` and `clock_behind_restores_later_writes`. In the model
test, the archiver's clock now follows that of a log node. Its check of recovery first corrects a log node's clock if
another node is stopped; it used to rely on the archiver's vote.

## Cost

While one site is down and another's clock is wrong, the archive falls behind. The trim hold stays, so no gap follows.
