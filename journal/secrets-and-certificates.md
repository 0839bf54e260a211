# Passwords, certificates and alerts

## Problem

An outside check found three ways to expose a password or to break TLS unnoticed, and three alerts that could not fire. The tests had
used each feature only in the way that its author intended.

| Fault | Cause | Fix |
|---|---|---|
| `--tls-certificate-file` without `--tls` sent `AUTH` in plaintext | Three copies of the option handling, each with its own rule | One class. Any TLS option selects TLS, even with an empty value. |
| A client port beyond loopback accepted plaintext passwords | Only peer TLS was required | Refused, unless `allow_plaintext_clients` |
| SIGHUP loaded an expired certificate | OpenSSL checks only the peer's certificate. Open connections continued, so only snapshots, which connect anew, failed. | A node verifies its own certificate as its peers would |

The siblings of the last one are a certificate that is not valid yet, is from another authority or names another host, and an expired
authority. One call of `X509_verify_cert` covers them all, and its chain gives the earliest expiry for the metric.

`allow_plaintext_clients` is separate from `allow_unauthenticated`, so that a cluster on an encrypted network does not have to waive
its password check to save TLS's CPU time (26% with both kinds of TLS). It breaks configurations that relied on the old default, on purpose.

## Alerts

Each of the three depended on a series that does not exist when it matters: an error counter that began with its first errors, so that
`increase()` saw nothing; shard gauges that vanish with their nodes; and the backup's own gauges. A sibling is one shard whose copies are
all down while other nodes run, which needs the number of shards from the cluster map.

Reading the rules had not shown this. The test now scrapes a real cluster, changes or removes series, and lets `promtool` evaluate the
rules. It also checks that a new cluster exports every series that a rule names.
