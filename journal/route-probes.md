# Route probes

## Problem

Each client polled the route of each stalled shard over gRPC every 20 ms. With 1,000 clients the polls kept every attempt above the
150 ms that started them. A leader that only the client could not reach cost each call 3 s. The client, the coordinator and the
directory each had their own backoff, and their own rule for going around a leader.

## Options

| Option | Verdict |
|---|---|
| Back off each shard's poll | One client with 75 stalled shards still sends 75 polls a round, and each needs a gRPC connection to that follower. Not built. |
| A token bucket | It is empty when the election ends, which is when probes are useful. Not built. |
| A poll that the node holds until the leader changes | It keeps state per client and shard on nodes that are in trouble. Not built. |
| **Rounds per suspect node, on the stream** | Chosen. A round probes one shard, and every stalled one only after a probe has found a new leader. |

A round also probes the suspect itself. If a follower answers quickly that it leads, while it answers late or never, only the
caller's path is faulty. That one comparison replaced the client's forwarding delay, the coordinator's suspects and the directory's relay period.

## Wrong guesses

- A node that lost a campaign has a later term than the leader, so its cache refused that leader and it never took a relay. It
  now uses the leader that the last refusal named.
- Probes cannot wait in the queue of retries, which narrows the send window, and their answers must not move that window.

## Results

1,000 clients put 2,000 rows/s on five nodes that shared one core. All nodes were paused for 1 s. One run each, on a busy machine.

| | Longest put | Afterwards |
|---|---|---|
| 0.1.0 | 14.7 s | Not recovered after 15 s; up to 12,000 polls/s |
| Probes | 1.7 s | p50 of 2 ms and p99 of 107 ms in the third second after the pause; p99 of 8 ms in the fourth |

A client that cannot reach one node had a longest write of 696 ms at 3,000 rows/s, and then 1.38 times its normal p99.

## Not unified

Failed calls still have two budgets: eight retries per route and sweep in the client, and a spacing of 200 µs in the coordinator.
The client keeps its gRPC stream: an HTTP/2 proxy, and the dialers, credentials and interceptors of `DialOptions`, cannot apply to the framed one.
