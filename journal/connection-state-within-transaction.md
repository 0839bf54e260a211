# Bug: a transaction's commands ignored its AUTH and SUBSCRIBE

**Found by** an independent model tester of clients and site addresses.

**Symptom.** `MULTI`, `AUTH reader`, `SET`, `EXEC` wrote the key. On a site address, `PING` after `SUBSCRIBE` in a transaction had the reply of a connection without subscriptions.

**Cause.** Data commands were checked only at the start of `EXEC`. The primary answered `PING`, but only the gateway has the subscriptions.

**Fix.** Data commands after `AUTH` or `HELLO` are checked again, and the gateway answers the `PING` of such a block.

**Tests.** `test_commands_of_a_transaction_follow_its_auth_and_subscribe`.

**Cost.** None.
