# A removed data node kept subscribers that got no messages

Found by an independent model tester of clients.

**Symptom.** From `remove-node` until its process stopped, a node's subscribers missed every message, without an error.

**Cause.** Data nodes send messages only to the nodes of the cluster map.

**Fix.** A node that the map does not list closes its subscribers, and refuses and closes new ones.

**Cost.** A client that reconnects to the same port gets errors, as it would from a stopped node.

**Test.** `tests/regression/clients/removed_node_keeps_silent_subscribers.py`.
