# Any user could pause the writers of any slot

**Found by** a model tester, by reading. `IDEMPOTENT ... IFWATCHED key PAUSE 500` stopped other clients' writes to the token's slot for half of the time, and a hash tag selects any slot.

**Fix.** The option has no effect unless the user may run `CLIENT PAUSE`. An error would have failed imports by users without that permission.

**Cost.** An import or repair by such a user can need more attempts for a key that clients write constantly.

**Test.** `test_token_pauses_other_writers_only_with_the_permission_of_client_pause`.
