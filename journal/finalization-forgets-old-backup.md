# Restarted log nodes forget a running backup of an old release

**Found by** an independent model tester of the tools.

**Symptom.** A backup of 0.3.0 ran with `--interval 30s`. All three log nodes restarted between two of its rounds, and `finalize-upgrade` then succeeded. A finalized cluster refuses that backup.

**Cause.** A log node knows the outdated peers only from the handshakes that its process has seen.

**Status.** It is open, and no fix was built. Refusing the finalization until a log node has run for a minute would cover it, but would delay every upgrade of a small cluster.
A log node could instead store the time of the last outdated handshake, in a form that release 0.3 ignores.

**Test.** `backup/finalization_forgets_old_backup`, an expected failure.
