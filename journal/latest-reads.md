# Who serves a latest read

A leader confirms its term with a majority for each cycle's reads. Two alternatives were built, as
[`experiments/leader-leases`](../experiments/leader-leases) and [`experiments/follower-reads`](../experiments/follower-reads).
Each passes the checker and 500 simulation seeds, none of which stops a monotonic clock.

Five nodes on 16 cores with data in memory, the `messaging` profile, 6 to 8 s after a warm-up of 2 to 10 s. The
variants ran alternately, three times. Other work shared the machine, so p99 varied fivefold within one variant and
decides nothing.

| Load | Measure | Confirmation | Lease | Follower reads |
|---|---|---|---|---|
| 100,000 rows/s | Rows/s per core | 21,200, 21,200, 23,700 | 23,600, 23,200, 22,600 | 19,100, 17,500, 16,800 |
| | Read p50 over write p50 | 0.73, 0.73, 0.80 | 0.54, 0.48, 0.57 | 1.08, 1.07, 1.04 |
| 4,000 rows/s | Rows/s per core | 1,330, 1,490, 1,160 | 1,500, 1,770, 1,450 | |
| | Read p50, ms | 1.2, 1.8, 1.3 | 0.8, 1.0, 0.9 | |
| Peak; half of the traffic on one channel, 6 reads per write | Rows/s | 47,500, 51,900, 47,600 | | 59,600, 50,100, 44,600 |
| Simulated kill of a leader that serves reads, 40 trials | Mean and longest write gap, ms | 10, 22 | 81, 117 | |

## Leases

A lease gains about 5% of CPU at a high rate, which is within the noise, and 18% at a low one. It takes a third off
the median read. But followers must honor it even when they see the leader's connections close, which adds 70 ms to
a kill. And it is safe only while the leader's monotonic clock runs: a suspended or migrated virtual machine resumes
with its lease unexpired, and returns rows that a newer leader has purged. The fault model allows any clock error, so
confirmation stays, and there is no switch.

## Followers

Each follower read still needs the leader's confirmation, plus a round trip to the leader. It also ends what makes
followers cheap: they can no longer take entries in merged appends or apply them every 50 ms, and each one fills its own
caches. That costs 19% of the rows per core. The guess was that it would win under a hot channel, which no split can
divide. It won one run of three. Reads at a timestamp need no confirmation, and any replica already serves them.
