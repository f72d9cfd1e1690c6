# Limits for tombstones, seals and stored results

## Problem

All three are replicated state in memory. [The tombstone budget](bugs/known-tombstone-memory.md) exempted purges of up to 16 spans, with which one user took every node
above 600 MiB under `--memory 128MiB`. Seals and results had no budget.

## Options

| Option | Outcome |
|---|---|
| Page the tombstone index from disk | It would refuse nothing, but every read searches that index, and the manifest holds a second copy. Not built. |
| Refuse every purge above the budget | One job would stop all deletion on its shards for hours. Not built. |
| Reserves by user and size above the budget, and a final limit | Chosen. Purges of a few short spans have the largest reserve, and stop last. The final limit is needed because each user and each new leader has its own reserves. |
| Refuse writes while results exceed a budget | Built and [undone](#the-refusal-that-was-undone), because it stopped purges in plain use. [The oldest results are evicted](#eviction-of-results) instead, but none within 30 s, the default timeout of a call. A later retry is refused as expired, and never applied twice. |

A tombstone can leave once the GC threshold has passed it and its tables are rewritten, but that rewrite waited for the erasure deadline. From half of the budget,
a shard with many tombstones rewrites once in each history. With the defaults they then stay for 4 to 8 hours instead of up to 24.

Seals never expire, so they have a budget of their own. In a shared one they would block purges for ever.

At 50 purges a second, a node has about 110,000 tombstones of 35 MB, by calculation. Its budget is over 3 GiB, so no purge is charged or delayed.

## Eviction of results

At first a shard above its limit evicted every result older than 30 s. The audit then failed: writes that were retried after an outage got `REQUEST_EXPIRED`, where 0.5.0 kept results for 10 minutes.
`--memory 128MiB` leaves the store 72 MiB, so the budget was 9 MiB. An instrumented run of 93,000 writes reached 10 MiB on one node. Over a tenth of the audit's writes have a client ID of their own,
each split copies all records, and each of 25 shards stayed below the 4,096 clients at which records were sealed.

| Change | Effect |
|---|---|
| Each expiry seals 256 or more active clients | A record takes about 82 bytes instead of 216. |
| Results use up to seven eighths of the tombstone budget, less the tombstones | 16 MiB instead of 9 in the audit |
| A shard shortens the period of its results by the ratio of its excess | A small excess costs only the oldest results. |

The audit passed its next run, of 57,000 writes on busier cores. The changes were not measured separately.

## The refusal that was undone

Eviction [breaks the promise of a retry](bugs/result-evicted-before-retry.md), and leaves the last 30 s unbounded. One attempt kept every result for 10 minutes, and refused writes as `OVERLOADED` instead:

| From this multiple of the shard's limit | Refused |
|---|---|
| 1 | A client with more than 256 results in the shard |
| 1.25 | The puts of new client IDs |
| 1.5 | Every write that adds a result |

One user then [stopped all others](bugs/results-block-other-users.md), so each user got a reserve. One audit of 87,662 writes passed with a peak of 11 MiB, against a limit of 15 MiB.

The wrong guess was that a shard exceeds its limit only by the writes that it admits. Splits, restarts and the growth of other shards take it there without a write, and
[it then refused purges](bugs/results-block-purges.md). These repairs were considered, and not built:

| Repair | Why it is not enough |
|---|---|
| Never refuse a purge or a delete | Each command of the CLI has a new client ID, so its puts still stop for up to 10 minutes. |
| Do not charge inherited results after a restart | Each part has then decoded its own copy, so the memory is in use. The limit can also drop without a split. |
| Charge only what the leader has admitted | Every new leader and every part of a split starts at zero, so it bounds nothing, and single-use IDs still stop the CLI. |

A fix must neither refuse nor forget, so it must move results to disk. The apply of a new client's write would then wait for a read. It is not built.

## Measurement

One run on five local nodes with `--memory 128MiB`: a user sent purges of 1,000 spans with bounds of 2 KiB for four minutes, and split each refused one into purges of 16.
Three large and 12 small ones passed, and 177 small ones were refused. The nodes had 78 to 123 MiB resident, also after a restart, and none of 435 requests to another shard failed.

A refusal through gRPC took 10 s, because the node retries `OVERLOADED` for its caller. `INVALID_ARGUMENT` would be immediate, but a program would take it for a purge that can never succeed.
