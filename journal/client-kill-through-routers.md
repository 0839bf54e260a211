# `CLIENT KILL` missed routed clients, and hit others

**Found by** model testers.

| Symptom | Cause | Fix |
|---|---|---|
| After a new password and `CLIENT KILL USER`, a client resumed with its ticket and wrote. | Its router had missed the end of the session, and a kill left no record. | Each endpoint remembers when it executed that command, and refuses the user's older tickets. It renews those of the sessions that remain. |
| `CLIENT KILL ADDR` closed clients on other machines, and logs named no machine. | A routed client had the loopback address that its router stated. | It has the IP address of the router's connection, and its own port. |
| The commands behind a client's own `CLIENT KILL ... SKIPME no` executed on an endpoint. | The connection closed after its input, and not after that reply. | It closes after the reply. |

| Option for the first | Objection |
|---|---|
| Bind a ticket to its password | A rotation of passwords would disconnect clients at their router's next change of endpoint. |
| Record the kill in the cluster map | `CLIENT KILL` would need the controller, and wait for the lease of every unreachable node. |

**What remains.** A node that restarts forgets the kills, and a kill with other filters leaves no record. A ticket from a clock that is ahead can seem newer than the kill. Deleting or disabling the user is the revocation.
Two routers on one machine can still have clients with the same port, as two listeners of Valkey can.

**Cost.** A ticket of that user is signed again each second for 5 s.

**Tests.** `security/killed_client_resumes_through_router`, `router/client_kill_addr_closes_clients_of_other_routers` and `endpoint/self_killed_endpoint_client_keeps_executing`.

**A regression that is open.** The kill's time comes from the node's wall clock. If that was ahead, later clients of the user are closed when their router moves to that node.
A model tester showed it with `router/wrong_clock_at_kill_disconnects_later_clients`.
