# Six bugs of the request path

Independent model testers found each, with a script that is now in `tests/regression`.

| Script | Cause | Fix | Cost |
|---|---|---|---|
| `memory/refused_transaction_publishes_message` | The check for a refused script returned early if the request had written nothing, so the block's `PUBLISH` went out. | A refused write undoes the request and its messages even without another write. `MIGRATING` had the same gap, and now counts as a refusal too. | A script that returns its `OOM` gets the plain error text. |
| `clients/route_failure_refuses_read_of_locked_key` | A receipt omits replies that the gateway can compute again, but it cannot read a key that another client's record group has locked. | Receipts carry those replies while any group is open. | Larger receipts during a large write, within the same limit |
| `topology/copy_move_closes_blocked_client` | A port that closes executes one more request of each connection. If that blocked, it counted as the request of a client that had left, and got no reply. | Only the end of the client's input abandons a blocking command. The connection closes behind the reply. | A command without a timeout keeps its connection open. |
| `clients/idle_timeout_closes_active_connection` | Only the start of the last request counted as activity. | The periodic check compares each connection's byte counts, which costs requests nothing. Monitors and waiting requests are exempt. | A connection closes up to 1 s later. |
| `clients/client_kill_omits_tls_close_notify` | An aborted socket closed at once. | A TLS socket without unsent output sends the alert first, without waiting. | One `send()` |
| `clients/slowlog_omits_name_of_site_client` | The gateway did not send the name. | It follows the session's state, to a primary that supports cluster version 4. | One item for each change of that state |
