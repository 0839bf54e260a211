# A player name without a hash tag stopped the example's pending work

The example [no longer has pending work](example-transactions.md). It still checks names.

**Found by** an independent model tester of clients.

**Symptom.** A trade with the player `}{unter` took the seller's item for good, and `resume_pending_work` then raised at that trade in every run, so later matches were never paid.

**Cause.** An empty name, or one that starts with `}`, gives an empty hash tag. The inventory and the receipt were then in two slots, and the script failed after the work had been committed.

**Fix.** Names and items are checked before the work is committed, also for a lone surrogate, which a second tester found. `resume_pending_work` continues after a failure and raises all errors at its end, which also covers a malformed quantity.

**Tests.** `example/example_name_with_surrogate_loses_item`, `example/player_name_with_brace_stops_pending_work`, `test_name_without_a_hash_tag_changes_nothing`, `test_work_that_fails_does_not_stop_other_work`.

**Cost.** None.
