# Bug: CLIENT CACHING applied to the wrong command

**Found by** an independent model tester of clients and site addresses.

**Symptom.** With `OPTOUT`, `CLIENT CACHING NO` inside a transaction also left the read after `EXEC` untracked. With `OPTIN`, any other `CLIENT` command used up `CLIENT CACHING YES`.

**Cause.** The flag lasted for two requests, counting its own.

**Fix.** As in Valkey, it lasts until a command other than `CLIENT` ends outside a transaction.

**Tests.** `tests/regression/clients/tracking_ignores_options_set_inside_transaction.py` and `test_caching_applies_to_the_next_command_that_is_no_client_command`.

**Cost.** None.
