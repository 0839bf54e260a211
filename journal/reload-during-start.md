# Bug: SIGHUP ended a starting node

**Found by** an independent model tester of system calls, TLS and other dependencies.

**Symptom.** A reload while a node resolved its host name ended it, and systemd does not restart a service after that signal.

**Cause.** The signal was blocked only after the configuration had been read and resolved.

**Fix.** It is blocked first, and handled once the node runs.

**Tests.** `tests/regression/process/reload_during_start_ends_node_for_good.py`.

**Cost.** None.
