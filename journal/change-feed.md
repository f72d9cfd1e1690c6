# The directory's change feed

## Problem

Every node needs every descriptor, also after a restart without the directory. The cost must not grow
with idle shards, and one leader serves up to 1,000 nodes.

## Choice

Each node polls with its report, and gets the records after its sequence number. Pushing would need
state and retries for each node; a tree of relays would need its own repair. Neither was built. Sizes,
rates and leaders are sent on change and kept in memory only. With 390 shards, an idle node sends
10.3 KB/s at both 40 and 120 nodes, nearly all of it heartbeats.

## What failed at 1,000 processes on one machine

| Attempt | Result |
|---|---|
| Answer each report at once, 2,048 records a page | 22 directory leaders in a minute. The pre-split reached 1,149 of 9,000 shards. |
| Queue the replies under a budget, and page the leader hints | 13 leaders in two minutes, 8,112 shards. A founder that had used 4 s of CPU had been paused for 22 s, so the machine itself was starving the nodes. |
| The same, with the founders at high priority | Load average 2,000, and 36,000 log syncs over 500 ms on the shared disk. Stopped. |

The last attempt's profile put three quarters of the feed's time in sizing and encoding each record for
each node, so the service now keeps them encoded. The nodes also save routes a quarter as often. The
result was checked in virtual time only: 30 s, one leader, 10.9 million records sent. That shows the
pacing and the logic, and nothing about CPU time.

## Clients follow the feed

The Go client fetched every route each minute, and every 3 s in faults. Now `GetRoutes` returns a cursor: the node's record sequence,
service ID and hint sequence. These mean the same on every node, so the client still asks a random one. Another cluster ID, other
visible spans or over 10,000 changes give the whole table. Addresses are sent, all together, only if their digest has changed.

`BenchmarkRouteChanges`, 100,000 routes, medians of three on a busy machine. The client already has the merged routes, and the
addresses, which still cost one pass over the nodes on each side, are left out.

| Changes | Bytes | Listing on the node | Merging in the client |
|---|---|---|---|
| 100 | 8,490 | 0.05 ms | 0.03 ms |
| 1,000 | 84,365 | 0.7 ms | 0.4 ms |
| All, as each refresh was | 8,419,992 | 3.5 ms | 44 ms |

Not built: a log private to each node ties the client to one node, which may be cut off. A digest of the table matches another node's
only while nothing changes. Times as cursors lose the changes that a node learns late. Without the limit of 10,000, looking up 100,000
changes took 310 ms. The first digest of a user's spans covered only their hull, and would have missed a grant in the middle.

Descriptors are never missed. What only the answering node knows arrives after the next report. A leader hint can be missed when the
service changes; the old leader's refusal or a probe then corrects it.

## Hints after a change of the service

A new service sent every hint to every node. Now a leader reports where the last service announced its hint, each node reports how far
it had read that service, and the new one skips what the node has. With 1,000 nodes and 100,000 shards in
`TestNewServiceSkipsTheHintsThatNodesHave`, a node gets 100 hints instead of 100,000, and all feeds take 3.2 s of the budget instead
of 92 s. The budget charges a skipped hint 1/32 of a sent one, which is an estimate. A restarted node still gets all, and so may a node
that missed a whole service. Sending hints only to a shard's peers was not built: any node forwards requests and gives clients routes.

## Idle cost

An idle node with 375 replicas used 5% of a core, nearly all in wake-ups for heartbeats. A new poller
and heartbeats aligned to the wall clock gave 2.2%. A longer heartbeat interval gained little (125 ms:
2.0%; 250 ms: 1.8%), and was dropped. Idle followers' checks of their leaders were the next source of
wake-ups; with one a minute in place of three, `fleet` measured 1.7%.

## Catching up from a short lag

9,000 feeds of single channels that resumed from 5 s ago took longer than from 30 s ago. Each of their polls ran alone in a lane, and sorted up to 16,384 recent changes
of its whole shard to return a few. A longer lag exceeded that count, and sought its span instead.

A poll in a lane now always seeks. The write buffer's index has timestamp bounds, so that also skips the old rows of a wide span. The polls of a round still share the sorted list.
On a busy machine, the p99 of the time until a feed was current fell from 10.3 to 2.1 s, and that of the events' delay from 8.1 to 1.1 s (one run each).
Batching a lane's polls by shard was not built: it would still sort once per batch and shard.
