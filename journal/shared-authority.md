# An application's certificate had peer access

Found by an independent model tester.

**Symptom.** The manual's recipe creates one authority. With that in `client_tls.ca_file` too, an application's certificate and a wrong password let `backup run` read all 297,843 keys.

| Option | Outcome |
|---|---|
| Refuse to start with a shared authority | Such clusters could not upgrade without new certificates for all applications or all nodes. |
| Warn | Leaves the access. |
| Require a mark in node certificates, such as a key usage | The recipe's certificates have none. |
| Always require the host of a node | Stops a backup on another machine in clusters whose authorities are separate. |
| Require it if the chain has a key of `client_tls.ca_file` | Chosen. Every node's certificate already names its `host`. |

Log nodes have no cluster map, so the hosts come from the configuration file. A node is added to that file on every machine while the others run, so they read it again before a refusal.

**What remains.** A server certificate for a node's host, or a wildcard that covers one, is a node's certificate whoever holds it. A node of release 0.4 checks nothing.

**Cost.** With a shared authority, a backup on a machine without a node needs a node's certificate.

**Test.** `test_application_certificate_has_no_peer_access`.

## Two other defaults

The example configuration set `machine` on no node. It now has the host's name, so replacing two hosts by one also gives them one machine, and a node without the setting logs a warning. It is no problem in `status`, which would fail `--check` on correct clusters.

The manual's commands failed with TLS, with only "connection closed by the peer". The TLS options now have environment variables, which the manual sets once, and that error names `--tls-ca-file`.
