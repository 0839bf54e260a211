# Bug: the event `new` preceded the other events of a request across shards

| | |
|---|---|
| Symptom | `DEL` and `SET` of a key outside the home gave `new, del, set` in place of `del, new, set`. |
| Found by | A model tester, before any release |
| Cause | The store reported creations while the release applied the effects, and the recorded events of the commands followed. |
| Fix | The dry run and the home record `new` among the other events, and the release hides its creations. Sorting at the release was no option, because the effects of a script do not show its commands. |
| Test | `endpoint/new_event_precedes_deletion` |
| Cost | With the event class `n`, locks and decisions have one more event for each new key |
