# A cache of repeated scans

## Problem

In steady state, reading the newest 50 rows was 36% of the servers' CPU: about 33 µs per read, where the engine's
benchmark, with a quarter of the data and nothing else in the processor's cache, took 11.5 µs. Almost every read
returned 49 rows that the previous read of that channel had also returned.

## Options

| Option | Result |
|---|---|
| Copy a write-buffer leaf's records next to each other when it is read | Not built. I assumed that 50 scattered records cost 50 page walks. A small C program showed no difference: 11.5 KB from 1 GiB took 2.3 µs in 48 prefetched pieces, and 2.0 µs in one. The cost is per line and per row. |
| Cache pages, and invalidate them on writes | Not built. With one write per read, half of the reads would miss, and every write would search the cached spans. |
| **Cache pages, and read only the versions above the page's timestamp** | Chosen. |

A read at a timestamp never changes, so a cached page is a fact that no write invalidates. The next read skips
every table and write-buffer node whose highest timestamp is not above the page's, which the tombstone rule already
needed. It scans again if a new tombstone may hide one of the rows, or if the GC threshold has passed the page.

New first rows are written into free space in front of the page, so the response is a slice of the cache, and
the 49 old rows are not touched until they are sent. A request is admitted on its second arrival: an export or a
paging client copies and evicts nothing.

## Result

200,000 rows/s after 70 s, one run each on a busy machine:

| | Reads' share of the CPU | CPU per row | Hit rate |
|---|---|---|---|
| Without | 36% | 45.2 µs | |
| With | 19% | 40.1 µs | 97%, with 104 MiB per node |

The machine's load differed between the two runs, so the shares are the better comparison. Of the remaining 19%,
6 points index the write buffer.
