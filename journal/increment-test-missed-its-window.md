# The expected failure of a repeated INCR passed now and then

Found by repeating the regression scripts.

**Symptom.** `clients/stock_client_applies_increment_twice`, a strict expected failure, counted no repeated increment in two runs of the suite, and in 1 of 6 runs by itself.

**Cause.** The bug needs a crash of the gateway after it has forwarded an INCR and before the reply. The script killed the gateway at an arbitrary time, and checked nothing about that state.
The failures appeared after the scripts had [moved to tmpfs](disk-stalls-in-tests.md), where a commit takes less time.

**Fix.** The script pauses the gateway, and compares each stored counter with the last reply that ioredis got. It kills the gateway if one is ahead, and otherwise resumes it and pauses it again.
The workload and the assertion are unchanged, and the expected failure stays strict. It then failed as expected in 30 of 30 runs, at a load average of about 80.
