# Two prompt followers, and followers that apply in batches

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
