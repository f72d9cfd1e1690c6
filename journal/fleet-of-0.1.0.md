# Release 0.1.0 on many machines

These runs used virtual machines (AMD EPYC, 4 GiB per core) on shared hosts, whose speed varies by up to a
factor of two. Software tunnels join them, and each packet costs about 65 µs of the machine's own CPU.
Each run was made once. No run had a checker violation, and every generator finished its final check.

```sh
tidemark start --insecure --data-dir D --listen 0.0.0.0:7420 --advertise HOST:7420 --zone ZONE --join FIRST_FIVE \
  --memory 3GiB --history 30s --erasure-deadline 10m --repair-delay 60s
tidemark workload split-keys --shards 9000 | tidemark --hex shard pre-split -
tidemark workload run --rate 19600 --generator-count 24 --generator-index I --retention 60s --warm-up 30s --duration 10m
```

470,000 rows/s is Wilvane's load: 250,000 write calls, 225,000 reads and 94 range deletes per second.
All generators offer the same rate, so with 48 or more the hottest tenants get less than their share.

## The network's floor

A call needs two round trips in sequence: client to leader, and leader to followers. These are for a TCP
echo between two of the 120 servers, on the median server.

| One round trip | p50 | p99 |
|---|---|---|
| Cluster idle | 2.6 ms | 8.2 ms |
| At 470,000 rows/s | 3.5 ms | 22 ms |

## 120 machines

120 two-core servers in three zones, 9,000 shards, and one five-core machine per generator. The pre-split
took 8.2 s. Latencies are the median generator's, with the worst in brackets.

| Offered rows/s | Generators | Acknowledged | Write p50 / p99, ms | Read p50 / p99, ms | Failed calls | Commit |
|---|---|---|---|---|---|---|
| 24,000 for 10 s | 24 | 23,900 | 8 / 36 (58) | 7 / 27 (37) | 0 | `97cc23c` |
| 470,400 for 10 min | 24 | 470,200 | 51 / 189 (1,589) | 38 / 122 (1,614) | 61,755 | `97cc23c` |
| 470,400 for 15 s | 24 | 467,000 | 44 / 152 (770) | 33 / 104 (1,012) | 0 | `f203868` |
| 700,200 for 20 s | 36 | 681,800 | 70 / 293 (7,340) | 53 / 206 (7,275) | 5,217 | `f203868` |
| 1,000,800 for 60 s | 48 | 973,100 | 148 / 668 (26,477) | 108 / 471 (26,214) | 354,844 | `f203868` |

- **The latency targets, 25 ms for writes and 10 ms for reads, are missed at every load.**
- **1,000,000 rows/s is missed:** the cluster acknowledged 97% of it, and 0.6% of the calls failed.
- The bottleneck is the servers' CPU. Measured from outside, the machines were 98% busy at 470,000 rows/s
  and 100% at the highest load: 500 and 247 µs per row. Tidemark's processes used 150 and 83 µs of that. Most
  of the rest is the tunnels, which carry about 10,000 packets per second and server at Wilvane's load.
- In the 10-minute run, one generator had all failed calls: its client refused them as overloaded. A tunnel
  that cannot carry the read results has that effect. The other 23 had a write p99 of 172 to 330 ms, and a
  longest write of 3.4 s.
- The checker compared 78 million writes and 70 million reads of that run. A node then held 1 GB of rows,
  used 1.4 GB of disk and 1.8 GB of memory.

The target with faults is that no write waits over 1 s. **It is missed.** These are for 470,400 rows/s from
48 generators (`f203868`), with no failed call.

| Fault of one server | Longest write in the next 5 s |
|---|---|
| Power loss | 1.3 s |
| Pause | 1.4 s |
| Cut off | 1.4 s |
| Destroyed | 1.4 s |
| No fault, anywhere else in the run | 2.4 s |

Another run (`97cc23c`) also replaced the destroyed machine by an empty one, with no failed call. Its longest
write was 4.2 s, during the minute in which the 10-minute erasure deadline schedules every table for a rewrite.

## 1,000 machines

900 one-core servers with `--memory 1536MiB --repair-delay 30s` in three zones, 9,000 shards, and 100
three-core generators (`6a319b3`). All nodes had joined 18 s after their start, and the pre-split took 49 s.
The cluster acknowledged 469,800 of the 470,000 rows/s offered, through all phases.

| Phase | Write p99 / read p99 of the median second | Longest write: median generator, worst |
|---|---|---|
| 5 minutes without faults, the first 30 s not counted | 156 / 112 ms | 1.9 s, 3.6 s |
| 18 servers lost at once, first 15 s | 179 / 134 ms | 1.1 s, 3.2 s |
| The next 45 s, in which their repair begins | 162 / 118 ms | 1.6 s, 19.7 s |
| A zone of 300 servers cut off for 20 s | 236 / 157 ms | 2.3 s, 4.5 s |
| The zone returns | 177 / 133 ms | 1.3 s, 10.7 s |

- The table covers 98 generators, none of which had a failed call. The tunnels of the other two lost links
  to hundreds of servers; they had 151 failed calls, and waits of 30 s. The 19.7 s and the 10.7 s each
  occurred on one generator only; their causes are not known.
- The checker compared 103 million writes and 95 million reads.
- The median server's process used 0.19 cores and 330 MB, and held 83 MB of rows. With the tunnels, its core
  was 91% busy or taken by the host. It had 138 connections to nodes, and 312 with those of clients.
- The directory's leaders together served 370 reports per second. Each used at most 0.2 cores, 790 MB, 899
  connections and 2.6 MB/s, data shards included.
- **The cluster did not settle.** Without any fault, the directory changed its leader five times and started
  about 7,800 moves, and nodes declared a peer down about six times per second. Five servers, which lost
  32 to 51% of their time to their hosts, were the subject of 43% of those declarations.
- The current planner converges in a [model of this cluster](results-of-0.1.0.md#900-nodes-in-virtual-time), where that of `6a319b3` does not,
  and the directory's leader has less work. That has been measured on 255 real machines, but **not on 900**.

## 255 machines

255 one-core servers with the same settings and load per server, 2,550 shards, and 14 generators (`df2a50d`). The cluster
acknowledged all 130,200 rows/s for 200 s, with no failed call, at a p99 of 102 ms per write and 81 ms per read on the median generator.

- **It settled.** The directory kept its leader. It started 295 moves by 40 s after the load began, and none in the next 100 s.
  No peer was declared down under load until a fault.
- The longest write was 0.69 s without a fault, and 1.09 s when five servers lost power for good. Their shards had five replicas again within 75 s,
  which includes the repair delay of 30 s.

## Five machines under faults

Five two-core servers in three zones at 8,000 rows/s (`df2a50d`), with default settings except the memory,
history, erasure deadline and repair delay. Power loss drops unsynced writes and the witness. No call failed.

| Fault | Longest write |
|---|---|
| Power loss on one machine; on two | 0.50 s; 0.56 s |
| Power loss on all five, restarted after 3 s | 6.1 s |
| Two machines cut off; one machine that only receives; one link cut | 0.56 s; 0.54 s; 0.37 s |
| 10 ms added to each server's packets; with 2% packet loss | 0.26 s; 0.51 s |
| Two disks capped at 50 operations and 2 MiB per second | 1.6 s |
| One clock an hour ahead and one ten minutes behind | Under 0.15 s |
| Power loss on all five; two never return; `tidemark recover` after 12 s | 16.7 s |

At Wilvane's load each node's process used 0.6 cores, wrote 3.1 MB/s of log and 1.2 MB/s of tables, and sent
3 MB/s to its peers and, by calculation, 21 MB/s of read results. Compaction grows with the data: the default erasure
deadline rewrites each shard that has deletes about every 12 hours, which is 4 MB/s per node at 9 TB and
17 MB/s at 36 TB. Allow four cores and 16 GiB per node.
