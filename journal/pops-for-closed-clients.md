# Bug: a blocking pop took an element for a client that had left

**Found by** an independent model tester of clients and site addresses, a model review of its reports, and reading the code for the same mistake.

**Symptom.** An element that was pushed after its only consumer's connection had closed was neither in the list nor delivered. [Earlier fixes](mechanism-pairs.md) covered a command that was already blocked. Four cases remained.

| Case | Cause | Fix | Test |
|---|---|---|---|
| The client closed while its gateway had no stream | Only requests that had been sent before were withheld from the next stream. | Unsent pops are withheld too. | `test_unsent_blocking_pop_of_a_closed_client_is_not_sent` |
| It closed while the pop waited for an election or the end of `CLIENT PAUSE` | Only the state `kBlocked` checked for a closed client. | A waiting pop of a closed client is abandoned too, on a direct address and on a gateway's primary. | `test_paused_blocking_pop_of_a_closed_client_is_not_executed` |
| Its further requests filled the TCP window | The node had stopped reading, so the end of the input could not arrive. | A blocked client's input is read up to 512 MiB, within the memory budget. | `test_waiter_whose_requests_exceed_the_tcp_window_is_closed_when_it_leaves` |
| `CLIENT KILL` or a buffer limit closed a site client | The gateway discarded the reply that was on its way. | The session closes after the primary's reply. | `test_killed_client_gets_the_element_that_was_popped_for_it` |

**Cost.** Requests behind a blocked command wait in the node's memory instead of the client's, and the connection is closed if they reach a memory limit.
A client that closes only its sending side gets no reply to a pop that has to wait for a stream or a primary. That pop is not executed.

A push that executes before the close has reached the primary still goes to that client, as in Valkey.

**Corrections.** A second model tester found two gaps. A pop behind another request that had waited is now abandoned too (`blpop_behind_waiting_write_pops_for_closed_connection.py`).
`CLIENT KILL` used an outdated count of unsent bytes, and looked only at the oldest request (`killed_client_with_pipeline_loses_element.py`).

A third tester showed a cost of that correction: `AUTH`, `RPUSH`, `BLPOP`, `SET` and a half-close, as from `nc -N`, end at the `BLPOP`, because `AUTH` waits for its confirmation round.
Exempting that wait was rejected. It can last seconds behind a partition, and the pop of a client that has given up would then lose its element.
A close and a half-close both arrive as one FIN, so the server cannot tell them apart when it reads them. `clients/half_close_drops_pop_with_ready_element` is an expected failure.
