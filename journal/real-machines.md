# What real machines revealed

The current figures are in `docs/performance-fleet.md`. These are the attempts before them.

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
| Eight nodes stalled for 4 s at once | Their loops and their log syncs were late together, which points to their host. Their peers declared the worst of them down and up about five times. | None here. |
| Writes of 3.6 s when a zone was cut off | Only cross-shard writes. A coordinator does not watch most participants, so it waited 0.6 s for the old leader, then 1.2 s for another voter in the same zone, and the write aborted. | After 150 ms of silence it asks the other voters who leads. In virtual time, 90 of 90 such writes finish within 1 s, instead of 75. |
| Writes of 3.1 s when the zone returned | [Catch-up reads](catch-up-bursts.md) on the leaders' loops. | They are paced. |
