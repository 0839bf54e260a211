# Bug: a reload accepted another host's certificate for clients

**Found by** an independent model tester of limits and permissions.

**Symptom.** After SIGHUP, clients that verify names could not connect.

**Cause.** Only the certificate for peers was checked against the node's name.

**Fix.** A reload is refused if the new certificate lacks `client_host` although the loaded one names it, or lacks `host` although the loaded one names only that. The first fix accepted either name, as a second tester showed. Clients need not verify names, so a node still starts with any certificate.

**Tests.** `tests/regression/security/reload_accepts_client_certificate_of_other_host.py`.

**Cost.** A deliberate change to a certificate without these names needs a restart.
