# The wall time of `make test`

## Problem

`make test` took 9 of its allowed 10 minutes on 32 cores, and each feature adds tests.

## Where the time goes

| Part | Sum of the tests' durations | Longest test |
|---|---|---|
| 946 C++ tests, run two at a time | 390 s | 42 s |
| 794 Python tests, run eight at a time | 4,240 s | 83 s |

Both runs shared the machine with other work, at a load average of 50 to 75. With 32 cores, the C++ tests take little more than
their longest one. The Python tests took 540 s. Most of them wait for leases, timeouts and round trips.

## Options

| Option | Result | Kept |
|---|---|---|
| Hand out the tests one at a time (`--dist loadgroup`), because pytest-xdist gives a worker dozens of consecutive fault tests | This was the first guess, and it was wrong. Replaying the measured durations through both schedulers gives 535 s against 541 s. | No |
| Start the longest C++ tests first | It can save at most 390 / 32 = 12 s. An older log from an overloaded machine had suggested two minutes. | No |
| Run CTest beside pytest | It can save under a minute, and the simulator would take every core from the first fault tests. | No |
| Three workers for every eight cores instead of two | The same replay gives 363 s with twelve workers. | Yes |

Twelve workers would have held all twelve port ranges, and a test that needs a second range would then wait for another test to end.
There are now 21 ranges. A machine with two cores still has one worker.

## The order of tests in CI

The suites have grown, and some of their longest tests started last. Two orders changed, and no worker count did.

| Run | Before | Change |
|---|---|---|
| CTest under ASan | 280 s on 32 cores, although the tests add up to 152 s for each core. The longest took 183 s and started after 97 s. | `cmake/test_costs.cmake` starts 16 slow tests first. |
| Regression scripts | The longest takes 152 s, and was in the last tenth. | Six slow scripts are among the first, spaced so that different workers get them. |
