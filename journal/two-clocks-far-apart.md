# One clock that was ahead extended lifetimes

Found by an independent model tester of the documented limits.

## Symptom

With one machine for each site, one site down and one clock an hour ahead, `SET lock 1 EX 2` lived for an hour.

## Cause

Of two clocks that disagreed, the later one set deadlines, however large the difference.

## Fix

Two clocks cannot tell which is right. If they differ by over 1 s, the time is unknown, and requests that need it are refused. Refusing at
any difference would stop all such requests under ordinary skew whenever a site is down.

[The last section](#continuing-the-agreed-time) supersedes that limit.

## Tests

A unit test and the script `one_clock_ahead_extends_lifetimes`.
`TwoClocksExpireByTheEarlierAndSetDeadlinesByTheLater` asserted the extension by an hour, and was changed to 900 ms.

## Cost

In that state no write with a lifetime succeeds. Below it, a lifetime can still be up to 1 s too long.

## Why the last second remained

Take clocks A and B, with B ahead by `d`. The nodes see the same readings whether A or B is right. `SET k v PX n` must store one absolute deadline, which
`PEXPIRETIME` shows and a successor inherits. Below `B + n`, the key expires early if B turns out to be right. Above `A + n`, it expires late if A does.
So a write that is accepted is wrong by up to `d` in one of the two cases, and late expiry is the one that loses no data. Only refusing it is always right, and real clocks always differ.
The script `clocks/small_clock_offset_extends_lifetimes` showed it.

**Review.** An independent model reviewer agrees for a slow drift, and for an offset that predates the nodes' start. For a step, which the expected failure uses, the argument is **refuted**, because it ignores earlier readings.
If both clocks agreed and one then jumps against both elapsed-time clocks, that one is wrong, given that at most one is. The primary could follow the other, or refuse, without refusing ordinary skew.
That has not been tried. It would narrow the issue, and not close it.

A later attempt let the log client detect a step of its own clock, and set no deadline by a clock that had stepped ahead. It was left out, because it had neither an independent test nor a run of all suites.

## Continuing the agreed time

Each lease answer already carries the member's elapsed-time clock beside its wall clock, so no message changed. `WallClockErrors` keeps an error for each machine:

| Event | Error |
|---|---|
| The wall clock steps against the elapsed-time clock by over 50 ms and a tenth of the interval | Grows by the step |
| Two other machines agree against it, in samples that were all requested after that was first seen | Its offset from them |
| It agrees with another machine within 25 ms, or within 50 ms although its error is over 100 ms | 0 |

If two clocks differ by over 50 ms and exactly one has an error, that error is subtracted. The result counts only if the clocks then agree, and the earlier still expires keys while the later sets deadlines.
So every time that is used has the support of two machines, and one of them is right. Otherwise the time is unknown.

| Option | Outcome |
|---|---|
| Continue on the local elapsed-time clock alone | A machine whose two clocks jump together looks like a step of the other. Keys expired 719 ms early (`bug_trust_local_clock_without_step`). |
| Take the error from the latest samples | After such a jump, an older sample is extrapolated with the wrong clock and sides with it. If the third machine then fails, keys expired 466 ms early (`bug_outvote_clock_with_old_sample`). |
| Count slow drift between a machine's two clocks as an error | Not built. A machine with a right wall clock and a drifting elapsed-time clock would be blamed. |
| Forget an error whenever two clocks agree within 50 ms | 8 of 2,000 seeds had refusals after steps that added up to about 50 ms: a slow sample agreed, and the next did not. |
| Keep the limit of 1 s where no error is known | Lifetimes too long by up to that (`bug_follow_later_of_two_clocks`) |

**Tests.** `tests/simulation/two_clocks_test.cc` finds those three bugs within 22 seeds, and passed 2,060 seeds without them. `clocks/small_clock_offset_extends_lifetimes` now passes.
Two scripts about disputed timestamps now step both clocks, because one step no longer makes the time unknown.

**Cost.** A step of any size no longer causes refusals. But two machines that differ by 50 ms to 1 s without a known error now refuse requests that need the time, until their clocks agree or a third answers.
That takes a cold start, a suspension or a drift while only two machines answer. No rule can tell which clock is right there, by the argument above. The limit is a constant, because a higher one only trades refusals for longer lifetimes.
