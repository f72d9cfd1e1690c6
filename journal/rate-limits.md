# Rate limits of spans

Fair queueing helps only once a node's loop is saturated. A tenant with 256 concurrent counts raised a neighbour's read p99 from 4 to 95 ms,
and an operator had no way to slow it. A span can cover many shards, and any node can receive its requests.

| Option | Verdict |
|---|---|
| Each shard gets an equal part of the rate | Not built. A tenant whose traffic is in its last shard would get a fraction of its limit. |
| Each request asks one node | Not built. It adds a round trip, and a dependency, to every call. |
| The directory counts | Not built. Its load would grow with the fleet's. |
| Nodes serve from a copy of one bucket, and report afterwards (kept) | No request waits. The overshoot between reports becomes a debt, so the mean rate holds. |

The bucket is on the leader of the span's first shard, in memory only: losing it costs one burst. In the simulation, five gateways that offer
eight times the limit on two shards get within 5% of it, also after that leader is cut off.

Refused requests do not wait on the node, where they would hold the memory of other tenants. The refusal has its own flag, because
any other `OVERLOADED` shrinks the window that all tenants of a client share. `x/time/rate` cannot adopt another node's balance.
