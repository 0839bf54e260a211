# A connection to a stopped node reached itself

**Found by** reading the code behind the rule on ephemeral ports, after soak tests had shown it for test clients.

**Symptom.** With a stopped node's port in the ephemeral range, `keelkv cluster status` read its own request as the reply.

**Cause.** The kernel can choose the destination as the source port, and TCP then connects the socket to itself.

**Fix.** Every outgoing connection treats that as a refusal. These connections already set `SO_REUSEADDR`, so they keep no node from listening.
A connection of another program still can: only the administrator can reserve a port while no process holds it.

**Tests.** `topology/connection_to_stopped_node_reaches_itself`.

**Cost.** Two system calls for each outgoing connection.
