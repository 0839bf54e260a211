# Bug: contention failed a script with one undeclared key

| | |
|---|---|
| Symptom | `INCR` of a counter and `HSET` of the key with that number, or `LPOP` of a job's ID and `GET` of the job: with 4 to 16 clients, 1 to 7% got the error for 9 runs with new keys. |
| Found by | Two model testers, before any release |
| Cause | Nothing locks the home's keys, so another client took the ID between two runs. Each such run counted toward the limit for chains, and its outdated key stayed exported. |
| Fix | The home reports which earlier undeclared keys a run has not named. At the limit of repetitions or of exports, the front drops those, and restarts the count. The deadline for locks bounds the repetitions. |
| Failed attempt | The first fix dropped them after every run. A model tester found that a script that draws 10 of 24 members then had to draw the same ones twice: it failed after 35 s, and had taken 0.07 s before. |
| Options | Locking the home's keys for the older request would be fair, but the protocol never locks them. Without it, each lost race means that another script has committed. |
| Not changed | Such scripts stay slow under contention, because each commit makes the concurrent runs repeat. A script whose keys only grow in 9 successive runs still gets the error. |
| Tests | `endpoint/random_undeclared_keys_never_converge`, `UnusedKeysAreDroppedAtTheLimitOfExports`, `endpoint/contention_fails_script_with_generated_key`, `endpoint/contention_fails_script_with_undeclared_key`, `ScriptIsRepeatedWhileOtherClientsChangeItsUndeclaredKey`, `RefusedScriptNamesTheUndeclaredKeysThatItNoLongerUses` |
| Cost | A script that names many random keys gets its error after 30 s, and no longer after 9 runs |
