# CLIENT REPLY OFF sent QUEUED for a subscription command

Suspected by an independent model tester, and then reproduced.

**Symptom.** After `CLIENT REPLY OFF`, `SUBSCRIBE` in a transaction got `QUEUED`, which the client took for the reply of a later request.

**Cause.** The exemption for the confirmations of subscriptions covered every reply of those commands, errors too.

**Fix.** Only the confirmations are sent.

**Cost.** None.

**Test.** `tests/regression/clients/reply_off_sends_queued.py`.
