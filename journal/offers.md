# Offers: the commit rule at a gateway

## Problem

A write from another site crosses between sites four times. The third crossing only tells the leader what the client's own site already
knows: that its member has synced the record. Releasing the reply there evaluates the commit rule in a second place.

## Why it is safe

An offer and a member's report are the two acknowledgements that the leader would count, in one epoch. The protocol already lets
acknowledgements reach the leader arbitrarily late, so a released record is one whose commit the leader has yet to learn of. Only what the
leader concludes from *not* having an acknowledgement can break, and it does that in two places:

- A read shows the committed state. It must now show everything up to the offered LSN.
- After a reconfiguration, a rebooted member votes once it holds what it had acknowledged. That must now include what was offered to its site.

## Choices

| Question | Options | Choice |
|---|---|---|
| Whose acknowledgement is offered | Any other member's, or that of the leader's site | The leader's site. A third site's arrives no sooner than the commit. |
| How much is offered | All that is acknowledged, or what a waiting reply needs | The caller gives a limit, because each offered record can delay reads |
| What a rebooted member needs | The shard's offered LSN, or that of its own site | Its own site's, since no other gateway counts its acknowledgements |
| How the gateway hears from its member | On the feed, or in a message of its own | One message per connection and sync for all shards. The feed has flow control, and may come from another site. |
| Open offers after a change of epoch | Keep reports of several epochs, or void them | Void. The commit follows within a round trip. |

A member reports only to a copy that has asked in its `Watch`. A 0.2.0 log node drops that field, and the gateway then waits for commits.

## Cost after a reboot

A leader notices a silent member only after about a second, and makes offers to its site until then. A member that has lost power must therefore
read that second of the log from a peer before it votes, where it used to vote at once. In the simulator it needed LSN 8,477 instead of at most 6,014.
The leader cannot do better, because it does not know which of those records the member has acknowledged to the gateway.

## Checks

Each rule has a deliberate bug. The figures are the states that Spin searched, and the first simulator seed that exposed it.

| Removed rule | Spin | Simulator |
|---|---|---|
| The leader's member has synced the record | 0.3 M | Seed 13 |
| An offer is no commit | 0.3 M | Seed 3 |
| The acknowledgement is of the offer's epoch | 0.03 M, four epochs | Seed 12 |
| It is of the offer's incarnation | Not modeled | A scenario checks the rule |
| Both members count toward commits | 0.9 M | A scenario checks the rule |
| The epoch record has committed | 0.08 M, four epochs | A scenario checks the rule |
| A rebooted member holds what was offered | 0.6 M | A scenario finds an election without the record |
| Reads show offered records | 0.3 M | Seed 3 |

A wrongly released record usually commits anyway, so waiting for an actual loss would take many more seeds. The simulator therefore checks at each
release, and at each change of a member's status, that any two voting members would adopt the record.
