# Bug: the expiry of the clients' authority was not reported

**Found by** an independent model tester of limits and permissions.

**Symptom.** With 5 days left for the authority in `client_tls.ca_file`, the status had no problem.

**Cause.** An authority counted only as a part of the verified chain of the certificate for peers.

**Fix.** The expiry time includes the certificates of `client_tls.ca_file`. An expired one counts only if the file has no other, so a file that still lists a replaced authority loads as before.

**Tests.** `tests/regression/security/expiring_client_authority_is_not_reported.py`.

**Cost.** None.
