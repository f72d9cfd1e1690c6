# What the bug fixes cost together

Each bug's entry names its own cost in formats, round trips and availability. Their speed was measured only together: commit `128b67c`
against `c05eedb`, which has nearly all of them, alternately on an otherwise idle virtual machine with 32 AMD EPYC cores.

```sh
go run ./benchmarks/measure POINT --servers EXECUTABLE
```

The cells hold the three runs in order. No run had an error or a violation.

| Point | Measure | `128b67c` | `c05eedb` |
|---|---|---|---|
| `light` | Rows/s per core | 8,822; 9,326; 9,284 | 9,429; 9,827; 9,573 |
| | Write p99, ms | 13.3; 13.1; 13.1 | 12.8; 13.1; 13.1 |
| `callers` | Rows/s | 14,210; 14,809; 12,131 | 14,166; 14,806; 14,495 |
| | Write p99, ms | 5.2; 4.9; 7.7 | 5.2; 4.8; 5.2 |
| `saturated` | Rows/s per core | 20,551; 27,662; 25,571 | 26,422; 25,998; 25,998 |
| | Rows/s | 95,501; 110,583; 105,114 | 105,059; 105,630; 106,634 |
| | Write p99, ms | 37.9; 23.4; 26.8 | 23.7; 25.2; 26.0 |

The virtual CPUs waited 47, 2 and 40 s for their host in the older commit's runs, and 9, 7 and 2 s in the newer one's, so the medians favor the newer.
Against the older commit's one undisturbed run, saturated throughput is 4 to 5% lower. An earlier comparison with `390448a` found a median 3.8% lower
there, and 6.7% fewer rows per core at light load, which these runs do not repeat.

These points use the Go client's stream. Unary gRPC, changes of holds and seals, imports, splits and snapshots were not measured.
[Writes that all cross shards](bugs/tie-lost-update.md) cost more.

The first attempt measured nothing: the new refusal of [repeated flags](bugs/known-flag-handling.md) had broken the measurement tool.

## Format version 5

`b80e273` against `13d9a09`, which lacks the last fixes, in the same way. The virtual CPUs waited 164 to 360 s for their host in each run of 67 s, so only a large change would show.
No run had an error or a violation.

| Point | Measure | `b80e273` | `13d9a09` |
|---|---|---|---|
| `light` | Rows/s per core | 8,129; 8,140; 7,312 | 8,133; 7,276; 8,026 |
| | Write p99, ms | 14.8; 15.4; 33.3 | 39.2; 193.5; 20.2 |
| `saturated` | Rows/s per core | 17,699; 18,301; 20,423 | 21,602; 20,169; 21,187 |
| | Rows/s | 80,125; 47,582; 68,635 | 84,129; 64,745; 77,787 |
| | Write p99, ms | 43.0; 74.2; 50.2 | 35.8; 53.3; 43.5 |

The newer commit's p99 at light load is worse in two of three pairs. Whether the host or the code caused that is not known.

## Format version 6

`0e3393e` against `08e7a5d`, which has loads, the fixed replication factor, successors and logged policies, in the same way. No run had an error or a violation.
The virtual CPUs waited 349 and 217 s for their host in the first pair, and at most 10 s in the others.

| Point | Measure | `0e3393e` | `08e7a5d` |
|---|---|---|---|
| `light` | Rows/s per core | 7,919; 8,739; 9,362 | 8,361; 10,179; 9,424 |
| | Write p99, ms | 18.2; 14.0; 12.9 | 16.5; 13.1; 13.1 |
| `saturated` | Rows/s per core | 18,985; 26,407; 27,219 | 22,488; 27,280; 26,229 |
| | Rows/s | 62,770; 111,012; 108,132 | 85,190; 111,623; 106,862 |
| | Write p99, ms | 59.9; 29.3; 23.7 | 41.0; 23.3; 23.3 |

With the later fixes and the package splits (`8103646`), `saturated` gave 26,990, 29,166 and 29,381 rows/s per core, against 21,473, 27,705 and 28,411.
The differences are within the variation between runs. Mutual TLS, where historical reads and purges take another round trip, was not measured.

## Cluster version 4

`47c7732` against `14b97116`, which lacks the last fixes, in the same way. No run had an error or a violation.

| Point | Measure | `47c7732` | `14b97116` |
|---|---|---|---|
| `saturated` | Rows/s per core | 18,798; 24,652; 26,859 | 23,377; 23,538; 25,343 |
| | Write p99, ms | 34.8; 23.2; 17.8 | 26.9; 20.9; 19.2 |

The virtual CPUs waited 130, 44 and 5 s for their host in the older commit's runs, and 98, 57 and 21 s in the newer one's. The medians of rows per core differ by 4.5%,
which is less than the spread of either commit. The other points were not measured.

## Cluster version 5

`47c7732` against `1ce4ec37`, which lacks the last fixes, in the same way. No run had an error or a violation. The virtual CPUs waited 12, 56 and 3 s for their host in the
older commit's runs, and 5, 5 and 6 s in the newer one's.

| Point | Measure | `47c7732` | `1ce4ec37` |
|---|---|---|---|
| `fleet-rate` | Rows/s per core | 12,894; 12,313; 13,812 | 13,618; 13,633; 13,340 |
| | Write p99, ms | 18.4; 18.9; 17.8 | 18.7; 18.1; 18.3 |
| | Read p99, ms | 9.5; 9.9; 8.7 | 9.3; 8.8; 8.8 |
| `saturated` | Rows/s per core | 26,168; 26,842; 28,061 | 27,709; 28,919; 26,881 |
| | Write p99, ms | 18.3; 17.8; 17.7 | 17.5; 17.7; 18.3 |

The differences are within the variation between runs. [Latest reads of many busy shards](bugs/slow-gateway-stalls-healthy-shards.md) cost much more, and these points do not show that.

### Where the time goes

These are the medians of the newer commit's three runs, from `--details`. All nodes share one machine, so this is a sixth of Wilvane's nodes or less, without a network.

| | `fleet-rate`: 20 nodes | `saturated`: 5 nodes |
|---|---|---|
| Rows/s | 78,391 | 138,894 |
| CPU time per row, µs; its ratio to the [roofline](past-performance-runs.md#the-roofline-of-080) of 8.8 | 73.4; 8.3 | 36.1; 4.1 |
| Write, median and p99, ms | 11.1, 18.3 | 9.2, 17.7 |
| Its mean wait for a batch; for replication and syncs; for apply | 3.08; 5.71; 0.15 | 1.56; 4.97; 0.30 |
| Read, median and p99, ms | 4.5, 8.8 | 4.4, 8.7 |
| Its mean wait for the leader's confirmation; for a worker; its execution | 2.50; 0.09; 0.01 | 1.94; 0.35; 0.01 |
| Share of the time in which a node's event loop is busy | 23% | 48% |
| Share in which its log is syncing; mean sync, ms | 45%; 1.8 | 61%; 1.2 |

Requests mostly wait: a write for its batch and for a majority's sync, and a read for one round trip between paced event loops. The roofline is that of `peak`.
The time for sending, the spread among nodes, and the causes of the slowest 1% were not measured.

## Cluster version 6

`47c7732` against `184753e8`, which lacks the last fixes, in the same way. No run had an error or a violation. The virtual CPUs waited 17, 13 and 1 s for their host in the
older commit's runs, and 5, 3 and 48 s in the newer one's.

| Point | Measure | `47c7732` | `184753e8` |
|---|---|---|---|
| `fleet-rate` | Rows/s per core | 11,882; 12,505; 13,362 | 13,065; 12,513; 11,709 |
| | Write p99, ms | 18.9; 18.2; 17.5 | 18.3; 18.2; 19.1 |
| | Read p99, ms | 10.4; 9.3; 8.6 | 9.2; 8.9; 10.0 |
| `saturated` | Rows/s per core | 26,619; 26,744; 27,638 | 28,279; 27,104; 24,699 |
| | Write p99, ms | 18.1; 17.4; 17.4 | 17.0; 17.3; 18.3 |

The differences are within the variation between runs. These points have no backups, feeds or holds, which most of these fixes concern.

## Release 0.13.0

`47c7732` against `85a52ff3`, which has all fixes, in the same way. No run had an error or a violation. The virtual CPUs waited 7, 31 and 2 s for their host in the
older commit's runs, and 2, 2 and 4 s in the newer one's.

| Point | Measure | `47c7732` | `85a52ff3` |
|---|---|---|---|
| `fleet-rate` | Rows/s per core | 12,045; 13,662; 14,197 | 13,919; 14,232; 13,773 |
| | Write p99, ms | 19.2; 17.4; 17.4 | 17.5; 17.3; 17.7 |
| | Read p99, ms | 10.6; 8.7; 8.5 | 8.3; 8.2; 8.5 |
| `saturated` | Rows/s per core | 28,616; 25,170; 28,390 | 27,801; 29,547; 28,777 |
| | Write p99, ms | 17.0; 18.4; 17.8 | 17.3; 16.9; 17.0 |

The differences are within the variation between runs. These points have no backups, feeds or holds.
An earlier comparison, with `20f8df51`, measured only its host: the virtual CPUs waited over 1,700 s in each run, and both commits had errors and a write p99 of 28 to 43 s at `fleet-rate`.
