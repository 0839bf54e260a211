# A live import lost its copy while the node of `--address` was down

**Found by** an independent model tester of the operator's tools.

**Symptom.** A reload deleted the slots, failed to connect five times, and ended the import, although the cluster served.

**Cause.** New clients knew only the addresses of the command line.

**Fix.** Loaders and followers get the addresses that the running clients have learned, and a loader waits while the cluster is unavailable.

**A wrong first version** made them ordinary seeds. A loader then left the given address although it worked, which `test_late_piece_of_an_abandoned_value_leaves_no_key` showed.

**Tests.** `migration/import_reload_needs_its_first_address`.

**Cost.** None.
