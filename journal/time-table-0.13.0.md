# Where the time goes in release 0.13.0

All figures are of `a886ffa1`, on the `messaging` profile. Times are in ms, and a pair is the median generator's p50 / p99.
[docs/internals/measuring.md](../docs/internals/measuring.md#the-time-table) has the command that now prints such tables.

**The machines mostly wait.** A server uses a tenth of its four cores, and a request computes for under 2% of its time. The rest is ticks,
batches, and round trips to three particular machines. So the coordination has to change first, and the CPU per row second.

## Full size: 120 servers

Each had four shared virtual cores, in one of three zones. There were 9,000 shards, no TLS, under 2 GB of tables per node, and 96 generator machines with two clients each.
The network was a software tunnel on the same cores. The hosts took 12% of the median server's time, 31% at the 90th percentile, and 54% at most.
**Each load ran once,** for 20 to 45 s, with the scripts that preceded the command. The checkers found no violation in 72 million writes; three generators gave no report.

### Beside the limit

The limit is the latency of the bare messages and syncs that any replicated read or write needs, sent to the same machines during the run. It ignores conflicts between writes.

| At 470,000 rows/s | Tidemark | The limit | Over it | Bare, in Tidemark's pattern |
|---|---|---|---|---|
| Read | 13.1 / 58 | 3.4 / 10.4: any three of five answer | 3.9 / 5.6 | 8.8 / 45 |
| Write | 21.0 / 70 | 4.5 / 13.4: any three of five sync | 4.7 / 5.2 | 11.2 / 56 |
| Write, if a leader is given | | 8.1 / 43: it and any two followers sync | 2.6 / 1.6 | |
| Range delete | 26.5 / 100 | A write and a round trip | | |
| Server CPU per row | 97 µs | 21 µs: the packets, syncs, wake-ups and copies, each timed on one machine | 4.6 | |

An echo took 3.3 / 21. Even bare, a leader with two fixed followers misses the goals of 10 ms for reads and 25 ms for writes at p99, so no tuning of that pattern can meet them.

### Stages

| Inside the servers | Mean | p50 / p99 | Spent on |
|---|---|---|---|
| `read_confirm` | 8.2 | 6.9 / 31 | Two followers' replies, each after its next tick |
| `read_wait`; `read_queue`; `read_execute` | 0.08; 0.34; 0.03 | | Earlier writes; a worker; the scan |
| `write_batch` | 2.9 | 2.7 / 8.2 | A timer |
| `write_commit` | 13.4 | 12.0 / 51 | Two followers' ticks, and syncs of 2.2 |
| `write_apply` | 0.33 | 0.2 / 2.4 | Computing |
| `write_cross_shard`, for 1% of the writes | 25 | 22 / 109 | Two further rounds |

### Machines

| | Half | 90% | The last |
|---|---|---|---|
| A server's mean read | 8.7 | 12.9 | 25 |
| A server's mean write | 16.7 | 21.1 | 35 |
| A generator's read p99 | 58 | 143 | 375 |
| A generator's write p99 | 70 | 151 | 385 |
| Computing and sending, in cores; this run did not separate them | 0.38 | 0.47 | 0.55 |
| Threads that wait for a core | 0.12 | 0.27 | 0.44 |
| A log sync is in progress | 61% | 70% | 84% |
| The whole machine is busy, mostly with the tunnel | 33% | 45% | 53% |
| MB/s sent; of that to peers | 25; 3.1 | 28; 3.7 | 30; 4.0 |

**The last were slower machines.** A leader's write time correlated with its stolen time (0.72), and not with its load (-0.34).
A generator's read p99 correlated with its own echo's (0.88). Without any fault, 87 leaderships moved each second.

### More load

| Load | Rows/s per core | Read | Write | Echo | Loop busy | Failed calls |
|---|---|---|---|---|---|---|
| 470,000 rows/s | 10,260 | 13 / 58 | 21 / 70 | 3.3 / 21 | 31% | 0 |
| A quarter of the messages cross shards | 6,650 | 21 / 110 | 35 / 173 | 4.4 / 31 | 53% | 0 |
| 25 times the range deletes | 8,970 | 15 / 80 | 23 / 95 | 3.6 / 25 | 37% | 13 cutoff timeouts |
| 1,920 clients | 8,940 | 15 / 79 | 23 / 92 | 4.3 / 30 | 38% | 7 cutoff timeouts |
| 1,000,000 rows/s | 14,190 | 24 / 135 | 34 / 150 | 6.3 / 41 | 49% | 11 cutoff timeouts |
| 2,350,000, with pages of five rows | 22,480 | 60 / 401 | 83 / 453 | 13 / 53 | 83% | 16,217 |
| 2,350,000 for 15 s in 30 | | p99 up to 2,200 | The same | 8.6 / 71 | 67% | 111,741 |

The burst broke down near 2,200,000 rows/s, when a node used one core and its tunnel 1.4. With small pages the loop was the limit; with full ones the tunnel was too.

At 1,000,000 rows/s, the worst second's write p99 was about 120 without a fault, 154 after one server's power loss, 950 to 1,160 while a zone was cut off, and 1,630 at its return.
After all servers were killed, service resumed 7 s after their start, and was normal after 18 s. No recovery election ran, as one would after a reboot.

With 960 nodes and 100,000 shards on the same machines, the design failed: the routes had not spread after six minutes, `status` took 23 to 28 s, and 1% of the calls failed at 470,000 rows/s.

## The command on 21 servers, and on 20 local nodes

Both columns are one run of `measure fleet-rate --time-table`, with 200 clients and nodes of 256 MiB. Neither had a failed call or a violation.

- **21 servers:** four shared virtual cores each, and 20 generator machines, at the full 3,917 rows/s per node.
- **20 local nodes: the machine was shared, with a load average near 100.** Nodes, generator and probes had four of its 32 cores, which other programs used too.
  So the rate is **a tenth** of the point's (`--rate-per-node 392`), and the column mostly shows the wait for a core. Two attempts at a third of the rate
  failed: the generator fell 30 s behind. The table now has a row for that delay.

| | 21 servers | 20 local nodes |
|---|---|---|
| Rows/s; per core | 82,214; 9,610 | 7,825; 2,849 |
| Flushes; compactions | 10,997; 721 | 4,042; 54 |
| Echo | 1.85 / 10.5 | 0.29 / 10.5 |
| **Read** | 8.89 / 28.4 | 4.80 / 67.6 |
| Its limit; over it | 1.99 / 5.49; **4.5 / 5.2** | 0.77 / 11.0; **6.2 / 6.2** |
| Bare through a leader; in echoes, Tidemark | 4.69 / 23.6; 4.8 / 2.7 | 1.07 / 19.6; 16.8 / 6.4 |
| **Write** | 15.9 / 39.9 | 7.04 / 76.8 |
| Its limit; over it | 2.72 / 7.08; **5.9 / 5.6** | 1.97 / 18.2; **3.6 / 4.2** |
| Bare through a leader; in echoes, Tidemark | 4.68 / 23.8; 8.6 / 3.8 | 2.59 / 19.2; 24.6 / 7.3 |
| Range delete | 22.3 / 57.9 | 8.64 / 91.6 |
| Means of `read_confirm`; `read_queue`; `read_execute` | 5.59; 0.24; 0.04 | 1.65; 0.06; 0.04 |
| Means of `write_batch`; `write_commit`; `write_apply` | 3.05; 9.59; 0.26 | 0.11; 3.87; 0.12 |

| Half; 90%; the last | 21 servers | 20 local nodes |
|---|---|---|
| A server's mean read | 5.84; 7.44; 12.1 | 1.81; 1.92; 1.95 |
| A server's mean write | 12.6; 14.9; 19.1 | 4.17; 4.36; 4.38 |
| Computing: user time, in cores | 0.25; 0.32; 0.39 | 0.08; 0.09; 0.09 |
| Sending: kernel time, in cores, with syncs and wake-ups | 0.14; 0.18; 0.22 | 0.06; 0.06; 0.07 |
| A log sync is in progress, in % | 56; 62; 65 | 44; 46; 47 |
| Threads that wait for a core | 0.11; 0.23; 0.36 | 0.69; 0.73; 0.75 |
| Stolen time, in % | 2.9; 19; 41 | 0 |
| The loop is idle, in % | 72; 78; 80 | 80; 82; 83 |
| A generator's read p99 | 28; 39; 110 | 68; its own delay had a p99 of 29 |

The two last servers had lost 41% and 19% of their time to their hosts, and the first of them had already shed five sixths of its requests.
The two last generators had echoes of 84 and 35 at p99. The local nodes had no tail.

Two further runs on the 21 servers, one of them without flushes, gave reads of 4.2 to 4.3 / 4.0 to 5.0 times the limit, and writes of 5.5 to 5.7 / 5.2 to 6.0. So a sixth of the fleet shows the full size's gap.

## How the command is built

| Question | Chosen | Rejected |
|---|---|---|
| How machines keep in step | The same command everywhere, and a barrier over TCP to the first machine, which also collects the results | Fixed times in a script: a slow pre-split runs into the measurement. Files per machine: they need a second command |
| Who reads the counters | Each server its own, at both ends of the measured time | A sample every 5 s: a scrape visits every shard, and disturbs the node |
| Whose latency | The median generator's, for calls and probes alike | Pooled probes beside a median generator: the slow machines would raise only the limit |
| Sending | Kernel time, which is mostly packets, but includes syncs and wake-ups | `perf`: it needs privileges and symbols on each machine |

The command has no probe for the limit of CPU, and applies a write's limit to range deletes.
