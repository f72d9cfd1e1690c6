# Two prompt followers, and followers that apply in batches

A node now [uses the same two prompt followers](two-prompt-peers.md) for most of its shards.

## Problem

On 18 two-core virtual machines at the fleet's per-node rate (375 replicas, 2,200 write calls/s), the
machines were 99% busy while Tidemark's process used 0.7 cores. The rest was the virtual network, at
about 65 µs per packet. Each node made 2,800 socket writes per second to peers: 327 cycles times 8.5
peers. A commit needs only two of the four followers.

## What was tried

| Change, alone | Setting | Before | After |
|---|---|---|---|
| Followers apply every 50 ms or 512 KiB instead of each cycle | 5 nodes, 200,000 rows/s, µs per row, three alternating runs | 74.8 to 86.4 | 68.0 to 69.8 |
| Two prompt followers, a peer slow after any one late acknowledgement | 5 nodes, 250,000 rows/s, µs per row | 30.4 to 37.8 | 30.0 to 31.1 |
| The same | 18 nodes on loopback, fleet rate, µs per row | 174 to 200 | 192 to 203 |
| Two prompt followers, a peer slow by its mean latency | 30 virtual machines, fleet rate, socket writes/s on two nodes, one run | 4,770 and 2,451 | 3,482 and 1,516 |
| The same | write p99 of eight generators | 145 to 185 ms | 150 to 188 ms |
| `--cycle-interval 4ms` on top | write p99 | 150 to 188 ms | 86 to 111 ms |

The first row ran with a load generator that stalled, so only its ratio is meaningful.

## Wrong guesses

- I expected to halve the socket writes. The first version marked a peer slow for 500 ms after one
  late acknowledgement, and ordinary fsync variance kept about half of all cycles broadcasting.
- I expected a visible CPU gain on loopback. Peer sockets are only 14% of the profile there, so even
  a third fewer writes is inside the noise.
- I expected lower latency on the virtual machines. They stayed saturated: packets to and from clients,
  and TCP acknowledgements, are more than half of the traffic.

## Decision

Keep both. Prompt followers cut socket writes by 27% to 38% at no measured cost, and the read
confirmations use the same choice, which replaced a separate "fastest two" mechanism. The cost is in
failure handling: when a neighbor stops, commits take up to 40 ms until the next tick notices.

## Merged appends

A lazy append saved a packet, but no processing: at 28 writes per second and shard, each entry was still
a message, a Raft step, a log record and a response on all four followers. The leader now merges 100 ms of
entries into one append. A 10 ms check hedges to all followers when a commit or a confirmation is later
than the mean latency allows, which also shortened the 40 ms above.

| 24 two-core virtual machines, fleet rate, one run each | Messages/s per node | Write p50 / p99, median generator |
|---|---|---|
| Before | 22,100 | 45 / 224 ms |
| Merged appends | 20,800 | 49 / 186 ms |
| Merged appends, 4 ms cycles | 18,200 | 52 / 178 ms |
| The same, never hedging or marking a peer slow | 16,900 | 56 / 209 ms |

The gain is smaller than the 25% that I expected. Read confirmations are nearly half of the messages,
and a peer that is marked slow makes all followers of its shards prompt. The process's CPU did not change
measurably on these machines. Hedging stays, because it is what bounds the wait for a stopped neighbor.

Holding entries back had three consequences, of which I had foreseen only the first:

- After the leader fails, only its neighbors can win. They now campaign first.
- A held append must not take the commit index of a later term, which may cover other entries.
- A neighbor that had just sealed and truncated its only log segment, and was then elected, had to send
  snapshots for 19 entries: 675 ms instead of 588 in the test with two paused nodes. Such a segment now stays
  for a second. Two versions of that delay stopped erasure in the simulation, where the log rotates more often
  than maintenance runs; the last delays only the segment that was really sealed.

Applying every 200 ms instead of 50 on followers saved 0.6% of the profile, and was dropped.
