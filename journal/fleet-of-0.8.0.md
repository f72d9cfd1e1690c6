# Releases 0.7.0 and 0.8.0 on 120 machines

## The questions

One 32-core machine runs 20 nodes at the fleet's rate, on one disk and without a network. It leaves these open:

1. Do 120 nodes with 9,000 shards carry 470,000 and 1,000,000 rows/s with mutual TLS and no failed call? Release 0.5.0 failed 2,635 calls
   at the higher rate, nearly all on one of 48 generators. The load needs about 50 and 70 server cores.
2. How far are reads and writes from a bare TCP round trip, when the machines differ in speed? Release 0.5.0 had p99s of 91 and 78 ms.
3. Do cell placement and leader shares, which ran at this size only in virtual time, keep a zone's outage, a rolling restart and a power loss
   from copying replicas? Release 0.5.0 started about 1,800 moves. How long do calls wait, and how many replicas does a lost machine cost?

The third needs the whole fleet, since cells, the directory's load and recovery elections depend on its size.
The generators are 64 machines, because one link carries about 25,000 rows/s.

## Release 0.7.0

120 four-core servers in three zones, 9,000 shards, 60,000 tenants, mutual TLS and `--repair-delay 60s`; 64 three-core generators with three clients each.
Each phase ran once, with up to 0.3 GB of tables and 1.2 GB of log per node. The hosts are shared: they took a median 6% of a server's time, and up to 64%.
Latencies are the median generator's, in ms. The checker compared 102 million writes and 88 million reads, and found no violation.

| Rows/s | Rows/s per core | Echo p50 / p99 | Read p50 / p99 | Write p50 / p99 | Failed calls |
|---|---|---|---|---|---|
| 470,400 | 9,460 | 4.8 / 28 | 18 / 80 | 27 / 89 | 4 cutoff timeouts, on two generators whose echo had a p99 of 0.4 to 1.1 s |
| 992,300 of 1,000,000 | 12,950 | 18 / 76 | 65 / 244 | 75 / 257 | 58,132, of which 58,005 on two generators whose echo had a p99 of 0.2 to 2 s |

Release 0.5.0 had 10,100 and 14,800 rows/s per core without TLS, on other machines, whose echo took 3.2 / 12 ms. The pairs are not comparable.

| Fault at 470,400 rows/s | Longest write in the worst second (about 0.2 s without a fault) | Failed calls | Replicas copied |
|---|---|---|---|
| A zone is cut off for 25 s; returns | 1.1 s; 1.9 s | 18 cutoff timeouts | 0 |
| Five nodes are drained and restarted in turn | 0.5 s | 19,359 on one generator whose echo took 0.3 to 0.5 s at the median; 2 elsewhere | 0 |
| All lose power | 16 s; normal 16 s after the start | 1,026,636 | 0 |
| One machine with 359 replicas is lost | Under 0.9 s | 0 | 421, to 27 nodes |

What it showed:

- **Placement holds at this size.** No brief fault copied a replica.
- **The client refused 967,000 calls just as service resumed** after the power loss, although the remaining backlog drained in 6 s.
- **A zone's return delayed writes for longer than its loss.**
- **Leaderships never settle:** 35 transfers per second without a fault. Yet machines that lost a third of their CPU time kept a full share.
- A read waits 8.7 ms for its confirmation, and a write 2.9 ms for its batch and 13.8 ms for its commit. A sync takes 2.1 ms, and one is in progress 59% of the time.
- At the higher rate the network is the limit: the bare echo took almost four times as long, while the median server used 0.63 of its four cores.

A mistake: the power loss also ended the echo servers and the metric samplers, so the last two phases have only logs and the generators' records.

## The questions for release 0.8.0

1. Do the fixes for the client's refusals, a zone's return and unsettled leaderships work where those faults appeared? Loopback has no retransmission back-off.
2. What do a continuous backup and one whole feed cost with 9,000 shards, and how far do they lag during the same faults? The ledger and the planner
   of bases run on one node, whose load depends on the fleet's size.
3. Does a restore onto 120 nodes have a serial step?

The cluster starts with 0.7.0 and is upgraded under load, which compares both releases on the same machines.

## Release 0.8.0

[The manual](../docs/internals/performance-fleet.md#120-servers) has the tables. The generators had four cores instead of three, and these machines were
less contended, so the two runs are not comparable. The checker compared 126 million writes and 116 million reads, and found no violation.
The build had a longer batch interval for heavily loaded nodes, which was [withdrawn](pacing.md) afterwards.

- **On the same machines, 0.7.0 is equal:** 10,870 rows/s per core, reads 13 / 45 ms, writes 21 / 56 ms, echo 3.3 / 16 ms.
- **The upgrade failed no call,** although a whole zone restarted at a time, 15 s apart. The longest write took 0.5 s on the median generator.
- **After the power loss no call was refused as overload.** Service resumed 6 s after the start, and was normal after 16 s.
- **The zone's return cost 1.2 s instead of 1.9 s, but its loss 2.8 s instead of 1.1 s,** in two waves 4 s apart. The cause is unknown;
  the backup and the feed ran only this time.
- **Leaderships still move** 14 to 26 times per second without a fault. A machine that lost 59% of its time kept a full share, with commits of 87 ms.
- **The backup and the feed cost 16% of the rows per core,** against under 9% on one machine. The phases did not alternate, and flushes
  began between them, so this is an upper estimate.
- **The first base** stored 72 million rows (8.7 GiB) within 34 s. Afterwards the newest restorable time was at most 17 s old, also while the zone was cut off.
  **After the power loss, some spans stayed uncovered for 70 s;** their change files then left no gap.
- **The worst feed stalled for the whole 25 s of the zone's outage,** and for 7 s when one machine was lost. The median one lagged by 3 s and 0.8 s.
- **The restored cluster had the source's count at that time,** 138,684,768 rows. The rows themselves were not compared. Of its 21 progress
  lines, three were for splitting, seven for the first 94%, and ten for the last 1%, so a few spans set the duration.
