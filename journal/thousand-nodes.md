# 1,000 nodes and 100,000 shards

Each node holds every descriptor, 89 MiB for 100,000 shards. A thousand such nodes do not fit in one process, so the two sizes were run apart.

## Whole nodes in virtual time

`go test ./internal/directory -run 'TestFleet$' -v -timeout 1h -fleet-nodes N -fleet-shards M`, once each, without client load. The last column took 12 minutes and 28 GB.

| Nodes; shards | 18; 540 | 120; 9,000 | 1,000; 10,000 |
|---|---|---|---|
| Pre-split, s | 5.7 | 8.3 | 34 |
| KB/s that an idle node sends: median; directory's leader | 30; 32 | 52; 55 | 16; 75 |
| A zone with the directory's leader is cut off: all shards have leaders after, s | 0.43 | 0.33 | 0.33 |
| Another node knows 99% of them after a further, s | 0.4 | 0.8 | 2.4 |
| Transfers per lost leadership: during the cut; after it | 0.6; 1.1 | 0.6; 1.3 | 0.3; 1.4 |

## Single components with 100,000 shards

Virtual time charges no CPU time, so these ran alone, on a busy machine, with the sizes of `BenchmarkServiceStep` and `BenchmarkMakePlan` raised.

| Work | Before | After |
|---|---|---|
| A new service loads the records: longest callback | 590 ms, which exceeds the failure timeout | 2 ms, in steps |
| The input of each second's plan: longest callback | 78 ms | 30 ms in steps; 1.3 ms once the catalog also counted voters |
| The plan itself, on a worker | 142 ms | Unchanged |
| A restart fills the route cache | 19 s, in the records' order | In key order, which only appends; not timed |
| A node's fault makes every node list and rewrite its records | 29 ms of its loop, 200 ms later | With the next write of routes |
| `Sync` waits for the leader hints too | Up to the times below | It waits only for records |

## What still grows with the fleet

- The directory's leader sends each change of a leader to every node. By its budget, that takes 24 s after the loss of a zone, and 92 s after a restart of
  all nodes. Calls find the leaders by redirects meanwhile.
- The route cache is a sorted slice. Filling it with 100,000 routes in random order takes 19 s, and the catalog 2.4 s. A joining node pays both.
- A node connects to each leader with which it shares a cross-shard write.
