# An outgoing connection keeps a node from listening (open for other programs)

**Found by** the [independent check](independent-check.md) of a model, on machines whose ephemeral ports included those of the nodes.

**Symptom.** A restart fails with `Address already in use`.

**Cause.** Linux lets a listener share a port with a connection only if both sockets have `SO_REUSEADDR`.

**Fix.** The connections to S3 were the only ones of KeelKV without that option. They now set it.

**What cannot be fixed.** No process of a stopped node exists that could hold its ports, and a node cannot change another program's socket. Another port is no way out, because peers and clients are configured with this one.
Only the administrator can reserve it. The error names the command that shows the socket, and the setting. The systemd units retry every second, so the node starts once the port is free.

**Reservation.** The units now add the node's configured ports to `ip_local_reserved_ports` before each start, and a node warns of unreserved ports in the ephemeral range.
A file in `sysctl.d` was rejected: it would replace the administrator's list, and the package does not know the ports. A connection made between the boot and the first start can still take one, and so can an explicit `bind`.

**Tests.** `process/node_reserves_ephemeral_ports`, `topology/outgoing_connection_takes_node_port` and `topology/start_explains_port_of_foreign_connection`. `topology/foreign_connection_takes_node_port` is an expected failure.

**Cost.** None.
