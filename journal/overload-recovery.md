# Latency after an overload

[One limiter for each stage](limiter.md) came later, and describes the present overload control.

## Problem

`overload` often had three times its earlier write p99, 5 s after the load fell back to half of the peak. The earlier guess was the
queues. A timeline of each second ruled that out: they drained in 2 s, and the p99 then stayed at 130 to 230 ms.

A control that ran at half of the peak for 70 s, and so stored as much data, stayed near 60 ms. The difference was compaction, 75 MB/s
over five nodes instead of 25. The three cores are 90% busy even at half of the peak, because batches shrink to fill them. So any added
work lengthens the batches, and the backlog of an overload was paid at 32 MiB/s per node or more.

## Options

The machine had a load average of 30 to 70, and the peak varied from 58,000 to 201,000 rows/s. Small counts prove little.

| Compaction rate | Runs | Write p99 afterwards, ms | Share of peak served |
|---|---|---|---|
| Unchanged | 8 | 35, 43, 63, 69, 90, 93, 186, 272 | 76 to 95% |
| Always the backlog over 40 s | 2 | 44, 334 | 72 and 94% |
| A third of the rate while threads wait for cores | 9 | 53, 62, 73, 88, 105, 481, 494, 668, 696 | 71 to 112% |
| That, over 30 s unless it erases | 3 | 56, 107, 823 | 61 to 87% |
| A third, except during a backlog of requests (kept) | 10 | 31, 38, 46, 54, 63, 86, 112, 118, 125, 140 | 80 to 92%, and two runs with a low peak |

Seven more runs of the unchanged rate, on earlier commits, had 141 to 598 ms.

I committed the third row after its first runs looked good. Alternating runs then showed that it was worse than no change. It also yields
while the peak is measured, so the peak rose from 140,000 to 160,000 rows/s on borrowed time, while the rate under overload stayed
at 120,000. Deferring work only helps when the deferred work is not growing. Hence the exception for a backlog.

In four alternating pairs, the kept rule held every limit three times and the old one once. The old one missed the latency once and
the share twice. In its six other runs the kept rule held both, but my own benchmarks slowed the generator below 4.5 times the peak.

Always compacting slowly would raise disk use on nodes that have idle cores. Low-priority threads were not tried: one that the kernel
starves would hold up every garbage collection.

## What is left

The scenario compares a young cluster with one that holds several times the data. Page cache misses triple, and block reads rise from
400 to 2,000 or 12,000 per second, with or without a backlog of compactions. The limit of 1.5 times leaves little room for that.
