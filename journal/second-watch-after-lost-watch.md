# A second `WATCH` satisfied `IFWATCHED` after a lost watch

**Suspected by** a model tester, and reproduced by the model that fixed it.

**Symptom.** On an endpoint and on a site address: `WATCH k`, a failover, another client's write, `WATCH k`. `IFWATCHED k` then overwrote that write. Without the failover it gets `CHANGED`. The tools send `UNWATCH` first, and were not affected.

**Cause.** The new primary's session marks its watches as invalid, which `EXEC` respects. `IFWATCHED` looks only at its own key's watch, so that other keys do not matter, and the second `WATCH` had created one.

**Fix.** A lost watch is a state of its own, in which no key counts as unchanged until `UNWATCH`. Testing the existing flag would have made a change of any other watched key refuse the request.

**Test.** `endpoint/second_watch_satisfies_ifwatched`.
