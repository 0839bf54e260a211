# One clock that was ahead extended lifetimes

Found by an independent model tester of the documented limits.

## Symptom

With one machine for each site, one site down and one clock an hour ahead, `SET lock 1 EX 2` lived for an hour.

## Cause

Of two clocks that disagreed, the later one set deadlines, however large the difference.

## Fix

Two clocks cannot tell which is right. If they differ by over 1 s, the time is unknown, and requests that need it are refused. Refusing at
any difference would stop all such requests under ordinary skew whenever a site is down.

## Tests

`ShardClockTest.TimeIsUnknownWhileTwoClocksDifferByOverASecond` and the script `one_clock_ahead_extends_lifetimes`.
`TwoClocksExpireByTheEarlierAndSetDeadlinesByTheLater` asserted the extension by an hour, and now uses 900 ms.

## Cost

In that state no write with a lifetime succeeds. Below it, a lifetime can still be up to 1 s too long.

## Why the last second remains

Take clocks A and B, with B ahead by `d`. The nodes see the same readings whether A or B is right. `SET k v PX n` must store one absolute deadline, which
`PEXPIRETIME` shows and a successor inherits. Below `B + n`, the key expires early if B turns out to be right. Above `A + n`, it expires late if A does.
So a write that is accepted is wrong by up to `d` in one of the two cases, and late expiry is the one that loses no data. Only refusing it is always right, and real clocks always differ.
The expected failure `clocks/small_clock_offset_extends_lifetimes` shows it.

**Review.** An independent model reviewer agrees for a slow drift, and for an offset that predates the nodes' start. For a step, which the expected failure uses, the argument is **refuted**, because it ignores earlier readings.
If both clocks agreed and one then jumps against both elapsed-time clocks, that one is wrong, given that at most one is. The primary could follow the other, or refuse, without refusing ordinary skew.
That has not been tried. It would narrow the issue, and not close it.

A later attempt let the log client detect a step of its own clock, and set no deadline by a clock that had stepped ahead. It was left out, because it had neither an independent test nor a run of all suites.
