# A cutover over TLS refused replicas that it had reached by host name

**Found by** an independent model tester of the [fix for plaintext ports](cutover-plaintext-replica-port.md).

**Symptom.** With host names in `--source`, the cutover failed with "cannot pause a replica of the source".

**Cause.** The primary lists its replicas by numeric address. The cutover took each for another node, which it could not reach: the port was a plaintext one, or the certificate lacked that address.

**Fix.** The resolved address of a node that has answered over TLS counts as that node too, with both ports. A name with several addresses of its preferred family does not, because one of them may belong to another replica.

**Test.** `migration/cutover_fails_for_source_with_host_names`.

**Cost.** One name lookup for each node, before the pause.
