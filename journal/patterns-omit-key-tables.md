# `MEMORY PATTERNS` omitted the key tables

**Found by** a model's [review of test edits](test-review.md): after a failure, the test had stopped comparing the total with `used_memory`.

**Symptom.** On a small copy, the patterns added up to about four fifths of `used_memory`.

**Cause.** Each key counted with one cell, but not with the free cells or the tables of the slots, which take 1 MiB on a shard that has them all.

**Fix.** The report divides the tables' memory among the keys.

**Test.** `test_estimate_and_patterns_agree_with_the_memory_of_a_cluster` compares the total with `used_memory` again. It accepts 75% to 107%: the original lower bound, and the width of the later range. One run gave 89%.

**Cost.** The command visits each slot's table once.
