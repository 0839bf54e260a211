# Expansions waited for a measurement to raise the memory pressure

**Found by** `test_commands_that_are_allowed_at_the_limit_expand_a_bounded_size`, which failed in 3 of 30 runs on a busy machine.

**Symptom.** While a pipeline of `HDEL` or `HEXPIRE` expanded compressed hashes, another client's write got `OOM`.

**Cause.** It is inferred from the code, because no failure recurred while the memory was traced. Workers compress only above 80% of `max_memory`, and only the control thread's measurement told them so.
In that test the data grows through the last 20% in about 0.1 s, so one late measurement is enough.

**Fix.** Each measurement also publishes the bytes that remain below 80%. Expansions count that down, and raise the pressure themselves.

**Tests.** That test, and `CompressionTest.ExpansionsRaiseThePressureWithoutAMeasurement`.

**Cost.** One shared counter is updated for each commit or replayed record that has expanded a key.
