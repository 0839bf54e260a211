# A later `GET` hid the change of a script's undeclared key

**Suspected by** a model tester, from the code. Only a unit test has shown it: on a cluster, the script's reply must arrive after the report of a later change.

**Symptom.** A tracking client pipelines a script that reads an undeclared key, and then a `GET` of that key. If the key changes in between, the script's result stays cached.

**Cause.** An endpoint or gateway learns of an undeclared key only with the reply, and invalidates it at once unless it was registered already. It took a registration by a later request for one that had preceded the script.

**Fix.** The tracker remembers which request has registered a key behind an unanswered script, and invalidates the key for the scripts before that request.
Invalidating in every case would make no script cacheable on an endpoint.

**Cost.** One map entry for each key that a tracking client first reads behind an unanswered script.

**Test.** `TrackedScriptTest`.
