# Cached pages that are compressed once

## Problem

Pages were seven eighths of the bytes that 120 machines sent, which limited the burst. At `fleet-rate`, 99% of their bytes come from the
[page cache](page-cache.md), and a page has about 9 KB. Most reads of a hot channel see two new rows, so a compressed copy of the whole page would be used once.

## Options

| Option | Result |
|---|---|
| Compress each response | 14 µs per page, which is 7 µs per call. Not built |
| A compressed tail with uncompressed new rows in front, cut by the client | Rejected: the tail holds rows that have left the page, and a later range delete of those would not invalidate it. **Deleted rows would leave the node** |
| Blocks of ten rows | Not built: short blocks lose most matches |
| **One Snappy block, assembled from a literal, the stored elements up to a cut, and a literal** | Adopted. It holds exactly the page, and any Snappy library decodes it |
| Compress again when a quarter of the page is new | 55% of the bytes in an instrumented run, compressing 11% of the pages. Once per stored content is about 62% by calculation, for half of that work |

A page is compressed when a read finds it changed by at most an eighth, so one that changes quickly costs nothing. Rows that shrink by less than
a quarter are not tried again. Only a direct scan with `accepts_compression` gets a block. The Go client sets that; the Python and TypeScript clients do not.

## Measurements

Each figure is one run, with 8 shards per node. Latencies are the median generator's read p50 / p99 in ms.

| | Without | With |
|---|---|---|
| Loopback, simultaneous, µs per call | 46.6 | 47.6 |
| 21 machines at 82,250 rows/s: rows/s per core; read | 16,070; 9.8 / 54 | 17,170; 9.9 / 56, and 15,300; 11.5 / 282 with a stalled node |
| The same at 411,000 rows/s | 29,070; 22.2 / 98 | 28,770; 20.4 / 77 |

So it costs about 2% on loopback, where bytes are nearly free, and nothing measurable on a network. The lower p99 of the burst is within the hosts' noise.
With it, the kernel counted 4.7 KB per read on a young cluster's client connections, write responses included; the same run without it was not counted.

## Interactions

| With | Test, or why there is none |
|---|---|
| Purges, erasure, loads, splits and all else that changes rows | The block is derived from the cached page, and is dropped whenever that is stored again. `TestOnlyCompressiblePagesThatChangeSlowlyAreCompressed` compares it with uncached scans across range deletes |
| Rows that have left the page | `TestBlockHoldsExactlyTheRowsOfEachVersionOfAPage` |
| Forwarded and unary scans, and scans of several shards | `TestOnlyADirectScanGetsCompressedRowsAndThenNoOthers` |
| Rate limits and load | They count the uncompressed rows |
| Roles and TLS | A block holds only rows that its reader gets. Its size does reveal their redundancy to an observer of the connection |
| Mixed releases | An older node ignores the request's field, and an older client never sets it |

The simulation's clients do not ask for blocks.
