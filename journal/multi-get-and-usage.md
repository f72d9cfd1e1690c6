# Multi-get, counts and usage

## Problem

Following an index took one call, and one timestamp, for each row. Counting or sizing a tenant transferred all of its values.

## Decisions

| Question | Choice | Rejected on paper |
|---|---|---|
| Who splits a multi-get | The coordinator. It takes the highest read timestamp of the keys' leaders, as a scan does, and then reads 16 shards at a time. One shard needs no first round. | The client: each language would repeat the protocol. One get for each key: 1,000 messages, and up to 4 GB in flight. |
| A large result | An error above 16 MiB. A shard answers in pages of 1 MiB or 256 keys, so the coordinator stops early. | A partial result, which a caller could take for absent keys. |
| Pages without values | They bypass the page cache, and end after the replica has visited 1 MiB of rows. | Ending at 1 MiB of output: a count would never end, and a page of keys could read gigabytes. |
| The source of usage | The block sample of [purge sizes](purge-size-estimates.md), with a lookup for a shrinking share of its entries. | Table metadata alone: it counts overwritten and purged versions, so a purged tenant would keep its size for hours. |

## Accuracy of usage

`TestUsageIsWithinTenPercent` has 131,072 rows with exponentially distributed sizes in 1, 64 and 1,024 channels. It edits
and deletes some, and then purges 50%, 90% and 99% of each channel. If under half of the sampled versions are rows, a second,
larger sample follows.

| Blocks of each table, first and largest sample | Largest error |
|---|---|
| 64 and 1,024, the first guess | 14.0% |
| **256 and 2,048** | 7.5% |

Write buffers are not sampled by span, so each estimate passes over all of their entries. That probably explains the 9 ms below.

## Times

Five local nodes on three cores of a busy machine; 2,000,000 rows of 209 bytes, pre-split into four shards; random keys. Medians of 3 to 21
calls in one run, except that Python's large scan ran once. The command line's times include its start and connection.

| | Go | gRPC | Python | Command line |
|---|---|---|---|---|
| Multi-get, 10 keys | 4.8 ms | 4.7 ms | 9.5 ms | 62 ms |
| Multi-get, 1,000 keys | 11 ms | 11 ms | 16 ms | 92 ms |
| 1,000 sequential gets | 512 ms | | | |
| Keys, 100 rows | 0.4 ms | 0.8 ms | 2.2 ms | 36 ms |
| Keys, all rows | 1.2 s | 1.4 s | 12 s | 2.8 s |
| Keys and values, all rows | 1.4 s | | | |
| Count, 100 rows | 0.5 ms | 1.9 ms | 2.7 ms | 61 ms |
| Count, all rows | 0.42 s | 0.50 s | 0.32 s | 0.69 s |
| Usage, 100 rows (exact) | 9 ms | 11 ms | 2.2 ms | 61 ms |
| Usage, all rows (0.05% high) | 38 ms | 40 ms | 78 ms | 85 ms |

## Checking

The simulation records a multi-get as one read of each key at the response's timestamp. With each shard choosing its own
timestamp instead, 13 of 100 seeds fail.

## Repeated attempts under slow transfers

Six concurrent multi-gets of 16 MiB exceeded their deadline under the race detector. The coordinator withdrew each attempt after 300 ms of
silence and repeated it for 10 s, because only writes had an allowance for their transfer. Durations of the test on eight cores:

| Design | Finished runs | Duration |
|---|---|---|
| No allowance | 1 of 3 within 35 s | 9 s |
| 4 s for each multi-get, which would also delay the bypass for small ones | 6 | 6 to 19 s |
| The call's age, in the coordinator and the client | 8 | 8 to 22 s |
| The call's age, in the coordinator (kept; on other machines) | 19 | 7 to 51 s |

No run of the three designs failed; those still running when the sample ended are not counted. The client shares one check among the small calls
of a route, which an allowance per call would defeat during a failover. It [counts arriving bytes](bugs/slow-response-repeated.md) instead, for a call whose response is slow.
