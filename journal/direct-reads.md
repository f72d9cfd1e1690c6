# Cold reads without a thread

## Problem

At [200 GB per node](cloned-nodes.md), a cluster stored 53 to 55% of a new one's rows per core. A page that needed the disk ran up to three times: on the loop, in a shared task that started its
requests, and in a task of its own. Workers had 21% of the CPU time, and each block that they read entered two caches, although most are never read again.

## Options

| Option | Verdict |
|---|---|
| Run each read in a coroutine, which yields at a miss | It searches once. But a waiting read pins its tables, and a simulated crash leaks it. By the profile it would save about 1% more. Not built |
| Advise the kernel, and try again at the next tick | A tick is 5 ms, and nothing signals the end of a buffered read |
| `io_uring` | It also reads through the page cache, but container runtimes refuse it by default. The log already uses AIO |
| **Record the misses, read them directly through AIO, and repeat the read** | Adopted. A waiting read holds only bytes |
| Open older runs only if the newer ones cannot fill the page | Only the lowest level of an index bounds a channel's keys, so the descent stays. [Gaps](#gaps-after-short-sequences) spare the blocks |

## Design

An attempt records each extent that it lacks in the read's `Fetches`, and fails. The node's `FetchQueue` submits those of all reads with one system call after the cycle, under the watchdog of
the log's writes. Their completion is an event of the loop, and makes the read ready again. A busy loop's shared tasks do the same.

- An extent belongs to one `*Table`. If a later attempt reads that table, it has existed all the time, so its file had those bytes. Nothing needs pinning.
- **Each cache admits an extent when it is needed again.** The first fetch is decoded into blocks that the read returns to a pool, and the second into the block cache. The third read takes a worker and the kernel's cache,
  so data that fits there is not read from the disk forever. Index chunks and filters are cached at once.
- Ranges that the kernel has are still read from there, so direct reads need `cachestat`, of Linux 6.5.
- A worker remains for errors, extents above 64 KiB, a sixth round, a table that is not open, and fetches beyond a sixteenth of the block cache.
- At most 256 requests run. Reads that already hold buffers go first.

## What each change gains

`measure cloned` has five nodes of 186 GB, and a quarter of its pages are older ones. No run flushed. Shares are from `perf` on a busy machine, one run each.

| Change | Alone |
|---|---|
| Direct reads | Reads fell from 2.24 to 1.74 times the CPU time of receiving and applying, which is 6% of the total |
| Admission at the second fetch | The heap's growth fell from 7.5 to 5% of the CPU time. With the first: 10,652 rows/s per core against 9,933, simultaneously |
| A directory of each run's tables, by 8 bytes of their ends | Finding a scan's tables takes 0.7% instead of 2.0 |
| The search for shadowed samples filters before it sorts, and has three bits per sample | 0.017 cores instead of 0.044 in the model of 1.9 TB, and 0.0027 instead of 0.0057 at 200 GB |
| The template's eviction skips files without cached pages | 2.3% of the new release's CPU time was the measurement's own. Both releases have the change |

Five clusters then ran at once on a 32-core EPYC virtual machine with a busy host, for 12 s after 20 s of warm-up. None had a failed call or a violation.

| Rows/s per core, in each round | | | |
|---|---|---|---|
| This release | 8,660 | 8,309 | 8,360 |
| The same without direct reads | 8,872, without its neighbors for a part of the time | 7,012 | 7,214 |
| A new cluster | 14,840 | 13,828 | 14,912 |
| 0.13.0, with 8 shards per node | 7,239 | 6,225 | 6,949 |
| 0.13.0, with 75 | 6,628 | 5,733 | 6,450 |

So the release has **56 to 60% of a new cluster's rows per core; the target of 85% is missed.** The ratios to 0.13.0 are 1.20 to 1.33, and 1.30 to 1.45, but [overstate the gain](#compactions-in-the-steady-state) by about 8%.

## 1 TB per node

Do 24 machines with 1 TB each carry 470,000 rows/s, also from cold caches and after the loss of one? Only separate disks can tell.

**They do not: the target is missed.** 24 servers of four cores had 930 GB each, 960 shards, 5% older pages and a merge of 35 MB/s; 20 machines of three cores sent the load. Each row is one run, with the median generator's p50 / p99 in ms.
No checker found a violation. The hosts were busy: the generators lost 10 to 16% of their time, and one server up to 38%.

| Offered rows/s | After | Served | Failed calls | Write | Read | Echo |
|---|---|---|---|---|---|---|
| 470,000 | 15 s from cold caches | 410,000 | 881,000 in 15 s | 151 / 741 | 135 / 11,993 | 8.8 / 39 |
| 470,000 | 25 s from cold caches | 454,000 | 321,000 in 20 s | 101 / 1,401 | 84 / 1,434 | 9.8 / 57 |
| 470,000 | That run, and then a machine is lost for 8 s and rebooted | 448,000 | 347,000 in 22 s | The worst second's p99: 2,196 | 2,204 | |
| 235,000 | 25 s from cold caches | 233,000 | 0 | 36 / 369 | 27 / 354 | 5.3 / 47 |
| 470,000 | That run, and 20 s | 450,000 | 241,000 in 20 s | 95 / 1,352 | 80 / 1,343 | 10.3 / 47 |

- **Warm caches did not help, so cold reads are not the main limit.** In the last row the loops were busy for 85% of the time, a server used 1.6 of its four cores, and a request waited 15 ms for the loop and 5 for its turn to read.
  In one server's profile of the second row, the loop had 22% of the CPU time, which is a third of a core: it is mostly waiting, for a core or the host. The machines were 72% busy, with their network tunnels.
- The rest of that profile: **the first touch of fresh memory 18%,** the merge 17%, scans 17%, and starting disk requests 2%. The heap is still growing in a run of minutes.
- In the first row, one server's reads waited 10 s on average for their turn. **A read in the fetch queue has no deadline,** like one that waits for a worker. The cause on that server was not found.
- The limit of 20,000 open files kept about a third of a leader's tables and their second descriptors open.
- **There is no control without clones:** the run that was meant as one got them, because a repeated `--merge-rates` appends. So these runs do not separate the size from the rate and the hosts. That control comes next.
- An earlier attempt on five servers measured nothing: ageing a template took over four minutes there. Zstandard with a window of 64 MiB packs one into 490 MB, which is quicker to copy.

Before that, five nodes of 929 GB on one machine and one disk got 98,000 rows/s with 5% older pages, from cold caches, and a merge of 35 MB/s. With direct reads they served the rate within 5 s, but the p99 stayed in seconds for 15 s.
Without them that took 3 s. That is one run each, and neither is fair: the first was its virtual machine's first, and in the second all clones shared the template's cached index pages.
In a local profile, **the first touch of fresh memory** took 28% of a cold start's CPU time, and reading indexes 12%. A channel's first page allocates about 150 KB, and takes about eight disk requests.

## Compactions in the steady state

`BenchmarkAgedShard` ran both releases at once, with 33 hours of retention. It has no system calls. A node leads a fifth of its replicas.

| Cores per node | Compactions of followers; leaders | Flushes | Compactions, µs per acknowledged row |
|---|---|---|---|
| 0.13.0 | 0.042; 0.055 | 0.006 | 11.4 |
| This release | 0.033; 0.036 | 0.008 | 8.6 |

A run in which neither compacts omits the last column. Adding it takes the 1.58 of [`fleet-rate`](results-of-large-shards.md) to about 1.53.

The merge that stands in for compactions on clones copies no block. At the 11.9 MB/s that 0.13.0 writes, it took 0.10 cores, twice the real cost, while 4.5 MB/s take the right 0.033.
**Give 0.13.0 a rate of 6 to compare CPU time.** That merge also stalled in some runs, for an unknown reason, so check the bytes that a run has compacted.

## Gaps after short sequences

A block ended at a channel's bounds only after 4 to 16 KiB of its rows. At 1 TB and beyond, a flush has less for most channels, so an older page read a block of each young run in vain, and those reads paid for
[merges](time-windows.md). Young tables now look at each KiB. `BenchmarkAgedShard` for leaders, with five times a replica's share of the cache, one run each:

| | Requests per older page | Per uncached newest page | Table writes, GB a day |
|---|---|---|---|
| 200 GB: before; after | 1.09; 1.10 | 0.94; not compared | 570; 548 |
| 1 TB at five times the rate: before | 1.32 | 1.19 | 5,519 |
| Sequences of 2 KiB | 1.22 | 2.97 | 4,437 |
| Of 1 KiB | 1.16 | 5.11 | 3,329 |
| **Adopted:** 1 KiB in young tables, and first keys decide which runs interleave | **1.16** | 2.55 | 3,587 |
| 1.9 TB: before | 1.60 | 1.72 | 2,063 |
| Adopted | **1.33** | 4.10 | 1,672 |

The cost is in the second column: fewer merges leave a quiet channel's newest rows in more runs. The model reads few such pages, so they pay for no merge, and it has no kernel cache, which holds the youngest runs.
A scan that passes a small block now fetches the next runs' blocks together, or it would take a round for each. Flushes write up to 2% more.
The new bounds also made a lucky test of the usage estimate fail, at 14%. That estimate now samples only the spans that tombstones leave.

## What stands in the way

- **85% of a new cluster.** In the local profile, a row takes 93 µs against 61. Of the difference, the merge has 8, searching nine runs 5, decoding 3, disk requests 3, the heap's growth and collection 4, and the rest is
  wake-ups, longer pages and colder CPU caches. The merge, the requests and the decoding alone leave 81%. A scan that resumes would gain 1%. Compactions spend 40% of their time in the codec.
- **1,000 GB written a day at 1.9 TB.** Followers write 677 GB of tables and leaders 1,672, so a node writes 876, and about 1,080 with its log. Text takes more. A window's fan-in of 8 gave followers 614 for 25% more CPU time,
  and no merges of windows 622 for 43% more. Halving what a disk request pays for saved leaders 1%. None was adopted: together they would give about 1,030.
- **1.2 requests per page at 1.9 TB.** A channel with under 1 KiB in a run still has no gap there.
- **Large incompressible values.** With 8 KiB and random keys, a call takes 262 µs, and a page has 250 KB. Sending pages takes 18%, copying rows into them 11%, and flushes 11%. No table code is above 3%, so nothing was changed.

## Other shapes

Both releases ran at once, as `fleet-rate --nodes 9` with 8 shards per node, for 4 + 6 + 10 s. The cells have this release's rows per core over those of 0.13.0. Every block fitted in memory.

| Shape | A calm host | Two rounds in which its virtual CPUs waited 3 to 8 times as long |
|---|---|---|
| `older-pages` | 1.03 | **0.90, 0.97** |
| `long-keys` | 1.10 | **0.93, 0.97** |
| `random-keys` | 1.03 | **0.79, 0.89** |

On the busy host this release also had the higher write p99, in five of six pairs by 1.4 times or more. That was not profiled. Five local nodes with `long-keys` had 0.96: compressing pages took 3% there, and the stronger MinLZ level 1%.

## Interactions

| With | Test, or why there is none |
|---|---|
| Splits, merges, moves, erasure, purges, cutoffs, loads, undo, seals, cross-shard writes | Each attempt takes a new view, at the read's timestamp, like a read that waited for a worker. `TestFetchOutlastsItsTable`. The simulation's disks have direct reads with the latency and stalls of read tasks: 4,600 rounds in 300 seeds |
| Erasure of files | A fetch opens no file, so it cannot keep a removed one. The kernel holds the file until the request ends |
| Real files | Three nodes of 128 MiB, whose tables were evicted every 50 ms, flushed and compacted under older pages and gets: no violation in 235,000 checked reads. The race detector found nothing on clones |
| Failing and stalled disks | `TestFailedFetchLeavesTheErrorToABlockingRead`, `TestEachDirectReadEndsOnce`. A request counts as a pending operation of its volume, and waiting reads count towards the node's load |
| Overload, small nodes | `TestManyColdReadsBoundTheirDiskRequestsAndMemory` |
| Filters | `TestColdGetsOfAbsentKeysLoadTheFilters` |
| Mixed releases | No format changes: an index of 0.13.0 may have a first key for any block |
| Holds, feeds, backups, recovery, old and full disks, roles | None: only gets and short scans of clients fetch |
