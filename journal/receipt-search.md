# Searching and expiring many receipts

## Problem

The span index is ordered by prefix, and a listing by time. So a listing of 20 receipts read every row under its prefix, as did the check of
an import that no purge followed. Fifty purges a second leave 130 million receipts.

## Design

The engine already skips blocks without a version above a timestamp. A search keeps the newest IDs that it has seen, and asks each next page
only for rows written after the oldest of them.

| Rejected option, not built | Why |
|---|---|
| Race a scan in time order against the span index | Both are linear for an old export of a large, idle tenant. |
| Span rows in time buckets | Twice the rows, and a backfill. |

A row's timestamp is normally above its purge's commit, because messages carry the clock. That fails for a shard that is ahead of the clocks:
the simulation produces such rows, and an import would have restored purged data. The publisher compares the two timestamps, and copies
such a row to a small index that every search reads. A first version also allowed 100 ms of lag, which ordinary skew never needed.

## Measurements

`go test ./internal/purge/receipt -run - -bench ReceiptQueries -receipts N`: the longest of 10 queries (3 before), in ms. The catalog reads one state
machine directly, without a network, and the tables were just written, so the kernel probably cached them.

| Query | 4 million, before | 4 million | 20 million |
|---|---|---|---|
| Lookup by ID | 0.9 | 0.8 | 0.9 |
| 20 of a tenant with 10% | 640 | 9 | 9 |
| 20 of a large tenant that stopped purging | 480 | 3 | 13 |
| 20 of all tenants | 6,900 | 5 | 12 |
| 100 of all tenants | 5,800 | 15 | 22 |
| Import's check | 300 | 0.7 | 0.7 |
| Tables, MiB | 473 | 468 | 2,324 |

A later page still reads the span's rows that are newer than it. A search that reaches the receipts of 0.1.0 costs what it did.
The receipts have since moved to [system shards](system-shards.md).

## Holds

One range delete expires receipts by the cluster's lowest watermark, which a legal hold stops. Rewriting the held receipts above that delete's
cutoff would also need their claims, and those of purges without a receipt yet. The leader instead deletes each receipt that a watermark with
exceptions has covered for the retention. Those marks now store the running time too; without it, every restart under a hold reset the count.
