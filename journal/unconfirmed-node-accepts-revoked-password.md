# Nodes that could not confirm their users accepted revoked passwords

## A node that is cut off

**Problem.** `KEELKV AUTH` checked the last known users, so that an operator could run `status` and `force-recover` in an outage. A deleted user could do so too (`security/cut_off_node_accepts_revoked_password`), and its old connections still got `INFO`.

| Option | Outcome |
|---|---|
| Accept only the password of `password_file` | That is the password that `ACL SETUSER default resetpass` revokes. |
| A Unix socket on the node | `force-recover` must switch to the node with the newest map, which is on another machine. |
| A peer certificate on the client port | Client ports can be plaintext, or trust another authority. |
| The peer port, with `--config` as `backup` and `quarantine` take it | Chosen. Whoever has that credential can already read and write every log. |
| The same, as an automatic fallback | Without peer TLS, the tool would seem to accept a revoked password. |

A `default` user without a password keeps the old path, so local clusters need no option. A cut-off node does not notice that such a user has since got a password.
With peer TLS, it therefore no longer takes that path (`test_cut_off_node_with_peer_tls_refuses_a_formerly_open_default`). Without peer TLS, the peer port already gives anyone the status, a forced recovery and every key.
Acknowledging the first password only once every node has it was rejected: a restarted node knows no stored user.

The first version also refused `status` during an installation with one log node missing, which `test_cluster_command.py` found. A node that sees two empty sites and no trace of a cluster has nothing to reveal or recover, and accepts `password_file`.

**Cost.** In an outage, a cluster with a password needs `--config`, and the error says so. `INFO` stops with the lease; the metrics port does not.

**Tests.** That script, `tests/fault/test_unconfirmed_users.py`, `test_only_the_peer_port_recovers_the_system_log`, and the simulator, which no longer excuses `KEELKV AUTH` and finds `bug_authenticate_unconfirmed_user`.

## Removed nodes

**Problem.** Replaced data nodes that kept running, and were a majority of their map, [confirmed each other's users](added-node-hides-outdated-majority.md) after a revocation was acknowledged.

**Fix.** Their set stays in the map, and changes get `UNCERTAIN`, until `keelkv cluster confirm-stopped`. It is no option of `remove-node`, because a node that `add-node` has replaced under its own name is not removed.
Counting the majority only while a node reaches the log of one of its shards was rejected: such nodes can reach a shard's log and not the system log, and every outage of all log nodes would end replica reads and `AUTH`.

**Cost.** One more step after the loss of most data nodes. A controller of release 0.4 still erases such a set.

**Tests.** `security/removed_nodes_keep_deleted_user`, and `Planner.RemovedMajorityCountsAsRunningUntilTheOperatorConfirmsItsStop`.

## Nodes of an earlier cluster

**Problem.** [Such a node](data-node-of-earlier-cluster.md) took the new cluster's lower positions as a confirmation of its own map.

**Fix.** `MapPositionQuery` has the cluster ID. Several such nodes could still confirm each other, so a node asks no data node once the log nodes of two sites report another ID. That was not enough: a resumed node asks before those reports arrive, so it now also ends its lease when they do. It keeps its replicas, because two old disks look the same.

**Test.** `security/node_of_earlier_cluster_keeps_users`. Its first version sent `AUTH`, and passed without the fix: such a node's round takes longer than `AUTH` waits, but renews the lease.

Nodes that resumed together could still confirm each other before those reports. A node whose lease has ended now counts a majority of data nodes only after 3 s (`security/nodes_of_earlier_cluster_resume_together`).
That delays its return by as much during an outage of the system log.

A node whose clocks were stopped still has its lease. Its query of the system log fails at once, because the log nodes have closed its connections, so two such nodes accepted a password within milliseconds
(`security/suspended_nodes_of_earlier_cluster_accept_user`).

| Option | Result |
|---|---|
| Count the majority 0.7 s after the first round without a log quorum | Chosen. Log nodes that answer have reported by then. `AUTH` waits that long at the start of an outage, within its timeout of 2 s. |
| The same with 3 s | Tried. With log nodes that are silent for 2.5 s, `AUTH` is refused, but only because its timeout passes, as it then does at the start of every outage. A longer silence defeats any delay. |
| Never count the data nodes | Every outage of the system log would end `AUTH` and replica reads. |

While the log nodes are silent, both nodes get the same messages as in an outage of their own system log, in which they must serve. `security/earlier_cluster_accepts_user_while_log_is_silent` is the expected failure.

## Review

An independent model reviewer agrees with the choice of the peer port. The gap for a `default` user without a password has a fix that the entry omits: always require `--config` for a forced recovery on an unconfirmed node.
That would leave only `status` and `INFO`, but would break the documented command of every cluster without a password, and would protect nothing without peer TLS.

If no log node answers, nodes of an earlier cluster cannot be told from nodes in an outage of the system log, which must keep serving.
A second independent model reviewer confirms that argument and the attempt with 3 s. The gap follows from the decision to serve during such an outage, so it is a trade-off and not an impossibility.
