# A forced recovery expired while its copy replayed the log

Suspected by a model reviewer, and reproduced in the simulator.

**Symptom.** `force-recover` had no effect if the copy needed over 10 s to replay the log.

**Cause.** A copy campaigns only once its feed has ended. Loading a snapshot suspended the expiry of the operator's permission, but replaying did not.

**Fix.** Each entry that the copy applies while there is no leader restarts the 10 s.

**Test.** `ForcedRecovery.RequestOutlastsSlowReplay`, with a deliberate bug.

**Cost.** As after a slow snapshot load, the recovery can take effect after the command has timed out. It still needs every member that the operator was shown as reachable.
