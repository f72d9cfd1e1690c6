# Confirming leadership per node, and reading on the loop

With 75 leaderships per node, a cycle's reads rarely share a shard. Each read thus cost four replica messages, a pass through
the leader's whole cycle, two timers and a worker task.

## The rules

A follower's answer for a shard is a grant under its node's epoch. Later rounds only ask each node for its epoch.
`internal/replica/readindex` was searched exhaustively before it was wired in: 625,000 states in seven scenarios with three voters.
Raft and rejoin are reduced to their guarantees, and the commit index is not modelled. Each row gives a stale read when its rule is removed.

| Rule | Without it |
|---|---|
| A round starts after its reads arrive | An earlier reply confirms a later read |
| A round names the leader's boot | A restarted leader reuses a round number, and a delayed reply matches it |
| An epoch names the follower's boot | A restarted follower votes, and is in epoch 1 again |
| A node reply counts only in the grant's epoch; a later term ends the epoch | A follower confirms after its vote |
| Closing ends the epoch | A corrupt replica is recreated within the process, without its grant, and votes |
| Only a Current replica in no later term confirms | An old disk, or a voter, confirms |
| A child inherits no grant | Its replica never granted, so its vote ends no epoch |
| Both majorities of a joint configuration | The new voters elect a leader alone |

Two checks are probably redundant, and have only scripted tests: a shard reply counts only in its term, and a grant keeps its lowest term.

One epoch serves the whole node. Any election therefore costs the reads in flight at that node's peers one more round trip.
An epoch per peer would avoid most of that, but a replica can hold grants to two leaders at once.

The first simulation test of revocation passed without the revocation. Only the two neighbors had grants, and the one that won the
election ended its epoch on another path. The test now collects grants from all four.

## Measurements

Five nodes on a machine with a load of about 100 on 32 cores, so the variants of a row ran at the same time, and latencies
decide nothing. Cells are µs of server CPU per call in three runs of 3 to 5 s. The two steps have different base commits.

| Step | Load | Before | After |
|---|---|---|---|
| Rounds per node | `fleet-rate` | 153, 162, 153 | 148, 155, 161 |
| | One reader | 743, 687, 892 | 686, 785, 896 |
| Cached reads on the loop | `fleet-rate` | 139, 168, 139 | 147, 157, 129 |
| | One reader | 563, 640, 749 | 437, 522, 615 |

**Neither step's gain exceeded the noise at the fleet's rate.** The per-shard messages already shared their packets, and packets are the cost.
In a profile afterwards, no function of confirmation reached 1.6% of the CPU, and executing reads took 5%. One reader gains 20% from losing the worker.
With the new event loop and Raft core it makes 2,495, 2,174 and 2,206 calls/s, against 1,088, 1,331 and 993 on `0cfa184` in alternating runs.

A cached reverse page now allocates nothing from `Store.Serve` to its response. A get still copies its value and its key's successor.

## Client probes

A client could ask two followers for their terms while it asks the leader for the rows, which saves one round trip. Only the cost was
measured, with an unsafe build: the leader confirmed nothing, and the client sent two route probes per read and ignored the answers.
At `light` it took 149, 146 and 154 µs per call, against 125, 141 and 147. With 200 clients each probe is a packet of its own, while a round
serves a whole cycle. So the protocol was not built. On a network whose round trip dominates, it would shorten reads.
