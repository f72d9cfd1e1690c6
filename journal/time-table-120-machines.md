# Where the time goes on 120 machines

## Questions and method

Do the gains of 21 machines hold on 120, with mutual TLS and with nodes of 200 GB? Does the fleet take the burst for a minute, and at which load does it break, and why?
What do faults cost at 1,000,000 rows/s, and does a rolling upgrade from 0.13.0 lose a call?

[`full-size.sh`](../docs/internals/measuring.md#the-full-size) ran commit `b93ac9cf` with 960 shards, and then `a886ffa1` with 9,000, on the same 120 four-core servers, with mutual TLS and the default memory.
96 three-core generators had two clients each, and 38,400 tenants. The hosts are shared, their processors differ, and the network is a software tunnel on the machines' cores.

**Each figure is one run,** of 20 s unless stated, so the releases did not alternate. Pairs are the median generator's p50 / p99 in ms. No checker that reported found a violation; the final read-back had only 2 s.
Except for the clones, the nodes were new, with under 0.5 GB of tables until the faults. They hardly flushed before the burst, which flatters both releases' CPU time.

## Every run

| Rows/s | Release | Rows/s per core | Read | Write | Echo | Write p99 of 90%; of the last generator | Transfers/s | Failed calls |
|---|---|---|---|---|---|---|---|---|
| 470,000 | 0.14.0 | 12,500 | 9.9 / 35 | 15.9 / 42 | 2.2 / 17 | 52; 195 | 9.7 | 0 |
| | With a backup | 12,690 | 10.4 / 40 | 16.1 / 47 | 2.3 / 16 | 61; 137 | 9.6 | 0 |
| | With 186 GB of clones | 8,230 | 10.2 / 41 | 17.2 / 48 | 2.3 / 15 | 79; 344 | 21.5 | 0 |
| | 0.13.0 | 10,090 | 10.0 / **26** | 16.6 / **36** | 2.3 / 15 | 56; 377 | 13.4 | 0 |
| 1,000,000 | 0.14.0 | 16,360 | 17.3 / 67 | 24.1 / 73 | 3.9 / 28 | 95; 510 | 10.8 | 0 |
| | 0.13.0 | 13,670 | 20.2 / **55** | 27.8 / **66** | 4.8 / 28 | 85; 2,023 | 23.8 | 1 |
| 2,350,000 for 60 s | 0.14.0 | 20,900 | 58 / 272 | 66 / 285 | 16 / 77 | 647; 6,849 | 19 | 5,431 |
| | 0.13.0 | About 17,000 | 136 / 2,015 | 158 / 1,786 | 28 / 149 | 5,931; 13,631 | 476 | 1,861,235 |

**0.14.0 serves 1.24 and 1.20 times the rows per core, and holds the burst, which 0.13.0 does not. Its p99 is worse below the burst,** by 11 to 33%, although it was better [on 21 machines](time-table-large-shards.md).

In the burst, one generator of 0.14.0 fell 30 s behind, had 50,502 failed calls and gave no report. Its p99 had already been 147 ms before the burst. Fifteen of 0.13.0 gave none within 10 s.
The table leaves those out; the rows per core of 0.13.0 come from all generators' progress, 2,275,000 rows/s.

The backup went to one SeaweedFS server. It wrote a base of 6.5 million rows, and could restore a time 7 s before the query, while `status` called it 14 s old. Clones have no backup, because their base would have 5 TB.
The clones' endless merge used 0.003 cores per node instead of the model's 0.035, for a reason that was not found, so their figure is up to 7% too good.

## Beside the limit

The limits of latency are bare probes of the same run: the fastest three of five echo, or sync. That of the CPU is [an earlier count](time-table-0.13.0.md#beside-the-limit) on loopback, without TLS.

| 0.14.0 | 470,000 | Its limit | Over it | With clones | 1,000,000 | The burst | 0.13.0 at 470,000 |
|---|---|---|---|---|---|---|---|
| Read | 9.9 / 35 | 2.4 / 9.2 | 4.2 / 3.7 | 4.0 / 6.8 | 4.6 / 3.2 | 3.5 / 4.1 | 4.1 / 3.9 |
| Write | 15.9 / 42 | 3.0 / 11.3 | 5.4 / 3.7 | 5.4 / 6.4 | 5.3 / 3.3 | 3.8 / 4.1 | 5.6 / 4.5 |
| Range delete | 21 / 48 | The same | 7.1 / 4.3 | 5.9 / 5.4 | 7.1 / 4.4 | 4.9 / 3.8 | 7.5 / 7.0 |
| Write, over a bare commit through a leader | | 5.3 / 28 | 3.0 / 1.5 | 3.1 / 1.5 | 2.9 / 1.8 | 2.6 / 2.6 | 3.2 / 1.3 |
| Server CPU per call, in µs | 79 | 21; 16 in the burst | 3.8 | 5.7 | 2.9 | 2.9 | 4.7 |

| Stage: mean; p99 | 470,000 | With clones | 1,000,000 | The burst | 0.13.0 at 470,000 | In its burst | Spent on |
|---|---|---|---|---|---|---|---|
| `write_batch` | 4.1; **15.4** | 4.4; 15.6 | 4.3; 15.5 | 4.3; 16 | 3.0; 7.9 | 7.6; 67 | Waiting for its batch |
| `write_commit` | 5.8; 23.5 | 7.0; 27.7 | 9.3; 31 | 17.7; 62 | 9.3; 26.5 | 68; 289 | A quorum's disks and replies |
| `write_cross_shard` | 12.5; 54 | 13.9; 63 | 20.5; 81 | 37; 178 | 16.1; 53 | 176; 907 | Other shards |
| `read_confirm` | 4.4; **18.4** | 4.8; 23.3 | 7.3; 30 | 13.3; 59 | 5.9; 15.8 | 47; 235 | A quorum's replies |
| Applying; queueing and executing a read: means | 0.37; 0.27 | 0.31; 0.42 | 0.61; 0.65 | 1.3; 1.5 | 0.23; 0.22 | 9.7; 5.7 | Computing, and waiting for a worker |

| Servers that lead: half; 90%; the last | 470,000 | With clones | 1,000,000 | The burst | 0.13.0 at 470,000 |
|---|---|---|---|---|---|
| Their number | 71 | 117 | 94 | 119 | 116 |
| Mean read | 4.2; 6.8; 10.9 | 4.7; 7.0; 21 | 6.9; 11.1; 38 | 17; 33; 197 | 5.9; 7.4; 11.3 |
| Mean write | 10.0; 12.1; 16.8 | 11.4; 13.8; 29 | 13.3; 17.7; 45 | 24; 39; 239 | 12.3; 14.3; 18.2 |
| Computing, in cores | 0.24; 0.36; 0.44 | 0.29; 0.34; 0.49 | 0.34; 0.51; 0.60 | 0.61; 0.68; 0.73 | 0.22; 0.30; 0.46 |
| Sending: kernel time, in cores | 0.15; 0.19; 0.23 | 0.19; 0.24; 0.29 | 0.22; 0.28; 0.32 | 0.33; 0.37; 0.40 | 0.16; 0.20; 0.26 |
| A log sync is in progress, in % | 20; 29; 44 | 27; 41; 62 | 33; 45; 69 | 48; 57; 64 | 54; 59; 63 |
| Threads that wait for a core | 0.11; 0.18; 0.27 | 0.14; 0.26; 0.46 | 0.20; 0.50; 0.76 | 0.72; 0.99; 1.24 | 0.07; 0.13; 0.28 |
| The loop is idle, in % | 65; 80; 85 | 63; 71; 86 | 48; 63; 79 | 40; 45; 73 | 69; 75; 79 |
| The machine is busy, with its tunnel, in % | 40; 51; 56 | 41; 47; 53 | 50; 59; 62 | 59; 62; 65 | 35; 50; 56 |
| Stolen time, in % | 1; 5; 21 | 2; 13; 34 | 1; 8; 36 | 1; 15; 45 | 1; 5; 24 |

The median server that only follows uses 0.15 cores at 470,000 rows/s. **A request computes for about 3% of its time, and otherwise waits for ticks and other machines.**

**Why the last were last.** At 470,000 rows/s, three of the five slowest servers had more work: they were primaries with 11,000 to 14,000 requests per second, and under 1% of stolen time. The other two were slower machines.
With clones and in the burst, all five were slower machines, with 16 to 45% stolen. Four of the burst's five slowest generators had a slow echo of their own.

## Where it breaks

Each step ran for 12 s, with a timeout of 8 s, on the cluster that had been through the faults. The servers' figures are the medians of 15 nodes.

| Offered rows/s | Rows per page | Served | Write | Echo | Failed calls; their generators | Loop busy | Cores |
|---|---|---|---|---|---|---|---|
| 2,350,000 | 48 | All | 66 / 285 | 16 / 77 | 5,431; 5 | 60% | 0.95 |
| 3,000,000 | 50 | 2,940,000 | 125 / 1,286 | 27 / 124 | 436,808; 24 | 79% | 1.35 |
| 3,720,000 | 50 | 3,390,000 | 281 / 3,457 | 24 / 176 | 1,831,573; 64 | 84% | 1.33 |
| 4,320,000 | 5 | 4,275,000 | 92 / 303 | 21 / 76 | 45,495; 6 | 69% | 1.22 |
| 5,760,000 | 5 | 5,380,000 of 5,700,000, from 95 generators | 152 / 2,163 | 21 / 138 | 2,428,513; 51 | 81% | 1.43 |

**The fleet breaks between 2,350,000 and 3,000,000 rows/s, and with small pages near 4,300,000.** No node ended, and the served rate kept rising under overload.

- **A few nodes fail first.** The first failed calls name 12 nodes at 3,000,000 rows/s, and three at 4,320,000. Their clients shed calls while the median loop has a fifth to a third of its time left.
  The likely reason is that a cell cannot pass load to another within seconds; those nodes were not traced.
- **Full pages lower the limit by a third or more.** The median machine sends 120 MB/s at 3,000,000 rows/s, through a tunnel on its own cores.
- **No function dominates.** At the highest load, system calls have 21% of the profile, flushes 14%, applies 14% and reads 13%. The process uses 1.4 of four cores, and the machine is 69% busy.
- **The generators are a limit too, from the burst on.** They were 73 to 76% busy, and nearly all lost another 17 to 19% to their hosts. A bare echo then takes 16 to 27 ms. So the servers' own limit may be higher, and the multiples of the burst are flattered.

A copy of 15 MB to every machine may have overlapped the end of the second step.

## Faults at 1,000,000 rows/s

Without a fault, a second's write p99 was 50 to 105 ms, and its longest write 0.2 to 1.5 s, on the slowest generator. 0.13.0 did not run these.

| Fault | The worst second's write p99 | The longest write | Failed calls, all cutoff timeouts |
|---|---|---|---|
| Two nodes pause, four times | 120 | 1,516 | 2 |
| A machine is silent for 8 s, and reboots | 69 | 1,040 | 0 |
| A zone pauses for 18 s: the first 2 s; the rest | 545; 468 | 1,401; **3,604** | 6 |
| It returns | 161 | 2,474 | 0 |
| A zone's network is cut for 18 s: the first 5 s; the rest | **704**; 415 | **4,588**; 2,097 | 16 |
| It returns | 201 | 3,047 | 0 |
| All reboot, with their page caches | 9,634 | 15,335 | 404 |

The cut took up to 1.2 s to reach all machines. After the reboot, the first calls ended 3 s after the start, twice the offered rate was served after 5 s, and the backlog was gone after 11 s.

**With a zone down, the p99 rises to about 400 ms again and again.** The slow requests of each rise come from a few nodes, and wait for a commit or a confirmation. Their cells have three voters left, so one slow machine delays every call.
Writes across shards spread that to other cells. The same happened 4 s after the paused zone's return, when one machine lost its peers for 2 s while the returned voters were still behind.

## The rolling upgrade

The real 0.13.0 had 0.4 GB per node and 9,000 shards, and its own client offered 470,000 rows/s. Every 8 s, 20 nodes of one zone restarted with 0.14.0, and then `upgrade finalize` raised the cluster version to 7.
**No call failed.** The worst second's write p99 was 84 ms, against 35 before, and the longest write took 1.4 s. The run ended 12 s after the finalization, so it does not show the merges into large shards.

## Targets

| Target | Result | What stands in the way |
|---|---|---|
| 1.5 times the rows per core on separate machines, with no worse p99 | **Missed:** 1.24, with a worse p99 | Half of the cells had no primary. The longer ticks double the p99 of `write_batch`, and primaries are the slowest servers. System calls have 38% of the profile. |
| The burst: no growing backlog | Met on 95 of 96 generators | |
| No refusal on a healthy generator | **Missed:** 5,202 on two whose own delay was below the median | Their first calls name two nodes, of which one had been marked as slow. Each generator shed its calls within one second. |
| A p99 within three times the bare commit's | Met: 2.6, on the median generator | |
| A latest read in 3 / 1.7 echoes | **Missed:** 4.5 / 2.1; 0.13.0 has 4.4 / 1.75 | The bare pattern through a leader already takes 2.7 / 2.4. The rest is ticks. |
| A write in 4.9 / 2.3 echoes | **Missed:** 7.2 / 2.5; 0.13.0 has 7.3 / 2.4 | The bare commit takes 2.4 / 1.7, and `write_batch` alone 1.9 echoes. |
| Under 5 transfers per second | **Missed:** 9.7, and 21.5 with clones | Cells gain and lose their primaries: 48 changes in the nodes' logs of 30 s. The clusters were 30 to 80 s old. |
| Under 30 at the peak | Met: 11, and 19 in the burst | |
| A lost zone: a p99 of 0.6 s for one second | Met for a pause; **missed** for a cut: 0.70 s | The cut's 1.2 s blur the moment. |
| Its longest write within 1 s | **Missed:** 3.6 s and 4.6 s | A quorum then needs its slowest machine. Even without a fault the longest write reaches 1.5 s. |
| Its return is no worse than the outage | Met: 161 and 201 ms, against 468 and 415 | |
| Service 6 s after a reboot | Met: 5 s | |
| No cutoff timeout without a fault | Met up to 1,000,000 rows/s; **missed** in the burst, with 6 | All came from three generators whose own delay had a p99 of 0.2 to 1.2 s. |
| 85% of a new cluster's rows per core at 200 GB | **Missed:** 66% | Cold reads, and no cell had a primary yet. Their shares were not separated. |

**Not measured here:** clones at 1,000,000 rows/s, in the burst, under faults and for 0.13.0; session reads; more cross-shard messages; a restart without a reboot; a stall before a failure.

## What went wrong in the measurement

| Mistake | Cost | Now |
|---|---|---|
| The templates' sender gave up after two minutes, while the servers still ran earlier phases | Three and a half idle minutes, and so all cloned runs but one | It waits for an hour |
| One late generator held each overloaded step for up to 50 s | Two minutes | `--report-timeout`, and its progress is kept |
| The sampler kept a node's process ID from before the reboot | The ramp has no figures of all servers | It takes the current one |
| A chain of machines copied the templates: each added 2 s | Found on ten machines | A tree, which took under a minute for 1.8 GB |
| The final read-back of cloned tenants took its whole 30 s | Found on one machine | `--read-back` |
