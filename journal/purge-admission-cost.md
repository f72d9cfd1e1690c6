# What the limits cost a small purge

## Problem

A range delete took about 2.5 times as long as a put and a read together. Its leader made three calls to itself: for an earlier result, the size, and the limits. Each waited for a
confirmation of the leadership. The size check then waited for the shard to reach the cutoff, which on a quiet shard is a log round of its own.

## Changes

| Change | Argument | Saves |
|---|---|---|
| A leader that gets a direct purge of its own shard compares the shard's whole size with the limits that it has applied | The purge's commit shows that no later leader had other limits or more rows. | Three calls, a round trip and an entry |
| Any other size check adds the leader's unapplied bytes, instead of waiting for the cutoff | The leader stamps above the cutoff. | An entry |
| The second request of a named purge sends its write as soon as it has read its own claim | The home shard answers a duplicate itself. | Two confirmed reads |

## Result

Three alternating runs of 0.6 s on a 32-core virtual machine with a busy host. Unnamed purges use only the first change, and named ones the other two, which were not measured apart.

| Purge | Callers | Median ms, before | After | Server µs, before | After |
|---|---|---|---|---|---|
| Unnamed | 1 | 3.0-3.3 | 1.8-1.9 | 4,200-6,300 | 2,600-3,600 |
| Unnamed | 64 | 6.7-7.4 | 4.0-4.5 | 450-510 | 290-350 |
| Named | 1 | 9.8-11.4 | 7.4-10.5 | 12,800-18,300 | 9,400-16,800 |
| Named | 64 | 26-31 | 25-29 | 1,670-1,970 | 1,790-1,870 |

The gain of named purges is within the noise. Their time is the sum of a dozen sequential round trips, in an order that the [claims](named-purges.md) rely on.

`saturated` with the shape `small-deletes`, in three alternating runs of 6 s. "After" includes the [shorter cross-shard commit](two-round-commit.md), which probably explains the read p99.

| | Rows/s per core | Write p99, ms | Read p99, ms |
|---|---|---|---|
| PostgreSQL | 8,900-10,100 | 44-48 | 34-39 |
| Before | 17,000-19,200 | 27-30 | 33-36 |
| After | 19,000-20,300 | 24-25 | 11 |
