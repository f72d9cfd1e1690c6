# What real machines revealed

The current figures are in `docs/internals/performance-fleet.md`. These are the attempts before them.

| Run | What happened | Change |
|---|---|---|
| 5 four-core servers, 1 generator, 60,000 rows/s | Stuck at 45,000 rows/s with idle CPUs. I suspected gRPC flow control. It was the generator's tunnel: 230 MB/s of read results. | One generator per 25,000 rows/s. |
| 18 two-core servers at the fleet's per-node rate | Machines 99% busy, Tidemark 0.7 cores, write p50 43 ms. | [Prompt followers](prompt-followers.md) and [paced cycles](event-loop.md). |
| 30 servers at 8,000, 30,000 and 60,000 rows/s | Write p50 9, 19 and 26 ms. At the lowest rate a node used 0.4 cores for 1,800 wake-ups per second. | The cycle interval stretches when wake-ups are late. |
| 120 servers, first attempt | Six nodes stalled, and 41,000 calls timed out. | [Bounded cross-shard writes](reads-and-prepared-writes.md). |
| 5 servers, power loss, three return, `recover` | Recovery worked, then the 130,000 waiting calls arrived through forwarding. Each was retried about ten times; nodes executed 1.7 million reads for 100,000 answers, and goodput stayed near 300 rows/s until the load ended. | The client keeps its backlog, and the coordinator's queues are small ([client](client.md)). The same run then drained in about 6 s. |
| 980 servers, 470,000 rows/s | 20 generators were too few: each tunnel carried packets for about 900 servers, and four machines never recovered. The rehearsals had at most 120 peers per generator. | Repeated at a quarter of the load. A rerun needs about 100 generators. My script for the per-phase figures had a parsing error, so only whole-run figures were kept. |

Neither collapse appeared in the simulation, where work takes no time, or on loopback, where nodes had
spare cores.

## The long waits of those runs

The saved logs and counters, and a rehearsal on 24 servers with the longest write of each second, separated them.

| Symptom | Cause | Change |
|---|---|---|
| One generator's calls to one node timed out for four minutes | That node had refused 164,529 scans as overloaded, and its mean request took 1 s, against 50 ms elsewhere. A rehearsal reproduced it: a generator's machine lost over a third of its cores to its host, and its tunnel could not carry the read results. Its connections had round trips of 0.3 to 1 s and up to 14% retransmission. Such a connection's rows could fill the node's whole response budget, 200 MB, with the responses to writes behind them. The earlier fix, reconnecting a silent stream, missed this: the stream was never silent. | A stream that falls 250 ms behind queues at most 1 MiB more, so other clients are not refused. The slow client's own calls still time out. |
| Eight nodes stalled for 4 s at once | I first blamed their host, because their loops and log syncs were late together. Then it recurred on all 120 servers, again about 390 s after the first write. That is when the first log segment reached its age limit, on every node, and all 375 replicas of each began a checkpoint. Writes waited up to 3.3 s. | Those checkpoints are spread over up to 30 s. Only a simulated test shows the effect: the 10-minute run was not repeated. |
| Writes of 3.6 s when a zone was cut off | Only cross-shard writes. A coordinator does not watch most participants, so it waited 0.6 s for the old leader, then 1.2 s for another voter in the same zone, and the write aborted. | After 150 ms of silence it asks the other voters who leads. In virtual time, 90 of 90 such writes finish within 1 s, instead of 75. |
| Writes of 3.1 s when the zone returned | [Catch-up reads](catch-up-bursts.md) on the leaders' loops. | They are paced. |
| About 340 connections per node at 980 nodes | Not reproduced as such. At 900 nodes the median was 138 to other nodes, and 312 with the clients' connections. A cross-shard write connects its two leaders. | None: an idle connection costs less than a new handshake. |

## The second runs at 120 and 1,000 machines

- Faults at 1,000 machines are routes that each server installs at one wall-clock instant. A partition from
  outside takes up to 30 s to reach every machine, which probably explains the earlier 18 to 29 s.
- The zone was cut off a minute after the loss of 2%, because the two together can leave a shard with two of five voters.
- The first fault run at 120 servers began just as every table reached the erasure deadline. Writes waited
  2.5 s before the first fault, so it was repeated on a new cluster; the document has both.
- Restarting servers between settings spoiled a comparison, because they replayed their logs under load.
  Settings that change within one run were faster and less noisy ([packets.md](packets.md)).
- On saturated one-core machines the directory's leader was replaced about once a minute, and the planner kept
  moving shards: [fleet-convergence.md](fleet-convergence.md).
