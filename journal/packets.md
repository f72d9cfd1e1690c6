# Packets per node, and an interval that follows the load

## Problem

At the fleet's per-node rate, two-core virtual machines were saturated, with Tidemark's process at 0.6
cores. The guess was that fewer packets would bring the latency near its targets. It did not.

## Method

24 two-core servers with 375 replicas each, 20 generators, 94,000 rows/s: 2,083 write calls per second and
server. Packets are TCP segments from `ss -ti`, by the peer's role. Settings changed every 9 s within one
run; each figure is one such interval or one short run, and the hosts' speed varied by up to a factor of two.

| Packets per second and server | Before | After | Least at this interval |
|---|---|---|---|
| To and from peers, with data | 6,770 | 5,210 | 3,500: 8 prompt peers, 219 cycles, both ways |
| Acknowledgements alone, with peers | 810 | 600 | 0 |
| From clients | 3,200 | 2,060 | about 1,800: 20 clients, one batch per 10 ms |
| To clients | 1,800 | 1,860 | the same |
| Acknowledgements alone, with clients | 1,360 | 980 | 0 |
| All | 13,900 | 10,700 | 7,100 |

Appends, confirmations and their responses share the peer packets. Heartbeats are 160 messages per second
and remote calls 60, mostly for cross-shard writes. gRPC sends no pings, and a window update per 256 KiB.

## The network's floor

Every server ran a TCP echo client against eight others, beside an idle cluster. Ranges are over three servers.

| Packets per second and machine | Round trip p50 | p99 | Busy cores |
|---|---|---|---|
| 400 | 1.9–2.2 ms | 4.6–7.0 ms | 0.2–0.35 |
| 4,000 | 1.8–2.3 ms | 5.3–6.7 ms | 0.6–1.0 |
| 12,000 | 2.1–2.7 ms | 12–14 ms | 1.1–1.2 |
| 12,000, with 12 KB responses | 2.8–3.4 ms | 18–24 ms | 1.3–1.4 |

A read or a write needs two round trips in sequence. So at the least number of packets above, a program
that does nothing else would use about a core and miss a p99 of 10 ms.

## What was tried

Latencies are the median generator's. The first table is at the fleet's rate.

| Cycle / client interval | Write p50 / p99 | Read p50 / p99 | Busy and stolen cores |
|---|---|---|---|
| 2 / 10 ms | 47 / 157 ms | 37 / 125 ms | 1.48 |
| 4 / 8 ms | 47 / 155 ms | 37 / 126 ms | 1.40 |
| 4 / 16 ms | 53 / 188 ms | 44 / 153 ms | 1.36 |
| 6 / 12 ms | 45 / 150 ms | 37 / 119 ms | 1.16 |
| 4 / 8 ms, one processor | 51 / 182 ms | 39 / 154 ms | 1.28 |
| 4 / 8 ms, 20-byte values | 43 / 145 ms | 34 / 110 ms | 1.39 |
| 4 / 8 ms, one copyset per node: a third of the peer packets | 40 / 129 ms | 32 / 99 ms | 1.20 |

Latency is flat. A read passes three cycles, each costs its wait and its own 3 ms, and a shorter interval
only queues. The last row bounds what a layout with fewer prompt peers could gain, about 15%. It would
rebuild a lost node onto one or two others instead of four, so the layout stayed.

The intervals do decide the capacity. At 2.1 times the rate, which is 1,000,000 rows/s on 120 servers:

| Cycle / client interval | Write p50 / p99 | Read p50 / p99 |
|---|---|---|
| Three times the delay of a wake-up, for both | 181 / 858 ms | 138 / 838 ms |
| 4 / 12 ms | 87 / 278 ms | 68 / 227 ms |
| 8 / 16 ms | 97 / 297 ms | 73 / 273 ms |
| 8 / 16 ms, with responses spaced by 12 ms | 91 / 275 and 118 / 457 ms | 72 / 236 and 88 / 390 ms |

## Decision

The delay of a wake-up was the wrong signal: it stayed at 0.3 to 0.7 ms on a saturated machine, so clients
sent nearly a packet per call. The interval is now the lower of 1.5 times a cycle's duration and a seventh of
the requests' latency, up to 8 ms, and clients are asked for about twice that. The first term keeps a slow
network from stretching it, and the second a busy loop on a fast machine. Responses are not spaced.

The probe that detects closed-loop callers compares two windows of 40 ms. With requests of 30 ms it
measured noise, and a third of all cycles ran unpaced. It is skipped above 12 ms of latency, and runs every
8 s instead of every second once it has been negative three times.

On one-core servers at 280 write calls per second, pacing at 2 to 6 ms changed the p99 by under 15%, so
the threshold of 1,000 requests per second stayed.
