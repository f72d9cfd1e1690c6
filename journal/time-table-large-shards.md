# Where the time goes with large shards, on 21 machines

## Question and method

Do larger shards, the new paces and admission keep their gains on separate machines, at the user's rate and in the fivefold burst?

Commit `72825315` with 8 shards per node alternated with `a886ffa1` with 75, which are their defaults at 200 GB. There were 21 four-core servers and 20 generator machines on shared hosts, without TLS.
The new generator drove both, with one seed per round. The nodes had under 1 GB of tables.

```sh
measure fleet-rate  --time-table --nodes 21 --machines ... --preload 8s --warm-up 15s --duration 20s --seed 2201
measure fleet-burst --time-table --nodes 21 --machines ... --preload 5s --warm-up 10s --seed 2211
```

## Every run

Pairs are the median generator's p50 / p99 in ms. No checker found a violation. Five calls of 0.13.0 failed in its bursts, and none of the new release.

| `fleet-rate`, in order | Rows/s per core | Read | Write | Echo | Leading nodes | Transfers |
|---|---|---|---|---|---|---|
| 0.14.0 | 11,980 | 9.5 / 21.4 | 14.9 / 32.8 | 2.54 / 13.4 | 13 | 0 |
| 0.13.0 | 8,574 | 10.9 / 28.8 | 17.9 / 43.3 | 2.64 / 13.4 | 20 | 68 |
| 0.14.0 | 13,018 | 8.6 / 20.2 | 13.6 / 30.2 | 2.20 / 12.8 | 15 | 39 |
| 0.13.0 | 8,423 | 11.3 / 47.4 | 18.9 / 60.9 | 2.74 / 19.2 | 21 | 155 |
| 0.14.0 | 11,652 | 9.8 / 22.8 | 15.5 / 33.8 | 2.57 / 10.2 | 16 | 8 |
| 0.13.0 | 8,545 | 11.1 / 31.7 | 18.4 / 45.6 | 2.50 / 13.7 | 20 | 127 |

| `fleet-burst`, in order | Rows/s per core | Read | Write | Echo | The slowest generator's write p99 | Transfers |
|---|---|---|---|---|---|---|
| 0.14.0 | 17,613 | 25.1 / 88 | 33.3 / 102 | 2.87 / 29.7 | 827 | 275 |
| 0.13.0 | 14,156 | 40.4 / 606 | 56.1 / 741 | 2.83 / 34.1 | 2,490 | 1,136 |
| 0.14.0 | 18,180 | 20.9 / 78 | 28.5 / 94 | 2.51 / 29.1 | 487 | 161 |
| 0.13.0 | 14,288 | 39.9 / 229 | 58.1 / 322 | 2.98 / 31.6 | 659 | 1,035 |
| 0.14.0 | 17,686 | 21.6 / 79 | 29.2 / 94 | 2.77 / 26.4 | 231 | 164 |
| 0.13.0 | 13,807 | 47.1 / 700 | 64.5 / 819 | 3.13 / 32.8 | 2,474 | 1,831 |

**The medians are 1.40 times the rows per core, so the target of 1.5 is missed,** with a p99 about 0.7 times the old one. In the burst they are 1.25 times, and the p99 is an eighth.
Two things flatter the CPU ratio. The new release did not compact within the runs, and 0.13.0 compacted about 350 MiB in each. The nodes' small memory makes 0.13.0 flush seven times as often.

## The time table

The second round of `fleet-rate`, which had the best ratio. The limit is the latency of bare probes in the same run: the fastest three of five echo, or sync. That of the CPU is [an earlier count](time-table-0.13.0.md#beside-the-limit) on loopback.

| | 0.14.0 | Its limit | Over it | 0.13.0, over its limit |
|---|---|---|---|---|
| Read | 8.57 / 20.2 | 2.26 / 5.25 | 3.8 / 3.9 | 4.3 / 6.5 |
| Write | 13.6 / 30.2 | 3.07 / 6.45 | 4.4 / 4.7 | 5.2 / 6.5 |
| Range delete | 17.2 / 32.4 | The same | 5.6 / 5.0 | 6.9 / 7.6 |
| Server CPU per call, in µs | 76 | 21 | 3.6 | 5.6 |

In echoes, the three rounds' reads take 3.8 to 3.9 / 1.6 to 2.2, against a target of 3 / 1.7. Their writes take 5.9 to 6.2 / 2.4 to 3.3, against 4.9 / 2.3.

| Stage: mean; p50 / p99 | 0.14.0 | 0.13.0 | Spent on |
|---|---|---|---|
| `write_batch` | 3.4; 2.2 / 15.2 | 3.0; 2.9 / 10.1 | Waiting for its batch |
| `write_commit` | 5.0; 4.6 / 15.3 | 12.4; 11.2 / 51.0 | A quorum's disks and replies |
| `write_cross_shard` | 10.8; 10.4 / 31.3 | 20.4; 17.6 / 94.0 | Other shards |
| `read_confirm` | 3.1; 2.8 / 11.3 | 7.4; 6.3 / 29.8 | A quorum's replies |
| Applying; queueing and executing a read: means | 0.34; 0.29 | 0.39; 0.41 | Computing |

| Half; 90%; the last | 0.14.0: 15 leaders | 0.14.0: 6 followers | 0.13.0: 21 leaders |
|---|---|---|---|
| A server's mean read | 3.3; 4.7; 12.6 | | 7.3; 9.8; 22.8 |
| A server's mean write | 9.4; 10.8; 24.6 | | 14.9; 19.3; 30.8 |
| Computing, in cores | 0.24; 0.34; 0.34 | 0.09; 0.12; 0.12 | 0.29; 0.36; 0.44 |
| Sending: kernel time, in cores | 0.13; 0.15; 0.17 | 0.06; 0.07; 0.07 | 0.16; 0.21; 0.23 |
| A log sync is in progress, in % | 22; 36; 46 | 16; 19; 19 | 57; 65; 74 |
| The loop is idle, in % | 66; 87; 89 | 91; 92; 92 | 64; 72; 76 |
| Stolen time, in % | 3; 13; 39 | 2; 13; 13 | 6; 19; 45 |

**The last server was a slower machine:** its host took 39% of its time, and it had shed all but 645 requests per second. The last generator's own echo had a p99 of 39 ms.

## What stands in the way

- **Requests still mostly wait.** A read has two round trips, and on average half a tick before its leader takes it. The stages above do not count that wait, and the ticks are longer than in 0.13.0.
- **Most cells have no primary here,** because [their hosts steal time](room-for-a-burst.md#the-reserve-follows-the-stolen-time).
- **The rest of the CPU time is [spread evenly](reads-without-workers.md#where-a-calls-time-goes-now),** with a third of it in the kernel.
