# Receipts, names and limits without the directory on the data path

Receipts have since moved from the directory to [system shards](system-shards.md).

## Problem

Receipts must be durable and searchable for a month, names must be unique in the cluster, and oversized purges must be
refused. All three suggest asking the directory, but 50 purges a second must continue while it is down.

## Receipts

| Option | Why not |
|---|---|
| Write the receipt in the purge's own two-phase commit | Every purge crosses shards and needs the directory. |
| The coordinator or client writes it afterwards | A crash loses the receipt. |
| Keep receipts in the data shards | A lookup by ID or name asks 9,000 shards. |

Chosen: the home shard holds the receipt in replicated state, and its leader copies it to the directory. A receipt can
therefore trail the acknowledgement; lookups wait briefly for a recent ID, and the command line waits before it exits.

An index by start key cannot find a tenant's purge from one of its channels. Receipts are indexed by the common prefix of
their span instead: of two overlapping spans, one prefix begins the other, so a search is at most 33 scans.

Expiry is one range delete whose cutoff is an erasure watermark that is older than the retention.

## Names

Checking the receipt alone fails if the job crashes before the receipt is published. A claim, written first, fixes the
cutoff and a request ID, so that the home shard's deduplication covers that gap. My first plan used the caller's own
request ID, but the caller's later requests evict that result; the claim now derives an ID with a client of its own.

## Limits

Counting the rows of every purge would turn a constant-time delete into a scan. The check first asks each shard's leader
for an upper bound of its size, which for a purge of one shard is a call within the node. It counts the covered rows only
if the sum exceeds the limit. The cutoff is fixed first, so that measuring cannot widen what is removed.

My first bounds were the split size and the tables' size on disk. Both are compressed sizes, so neither bounds the bytes
removed: a test's purge of 1,206 repetitive bytes passed a limit of 1,000 whenever a flush had shrunk them to 219. The
bound is now the tables' uncompressed size.

## The deadline includes the report

With `--history 2s --erasure-deadline 18s` an idle cluster first reported erasure after the deadline, and under load
after 25.0 s of 24 s. Files were rewritten in time, but the last quarter of the time after the history, which was reserved
for reporting, was shorter than the three epochs that the report needs. The reserve now has a floor of several seconds.
