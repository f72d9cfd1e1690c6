# Loaded versions in storage

## Problem

An imported row got a new timestamp, so retention restarted its age, and undoing one purge undid later ones. A load must keep the row's
original time without changing a read that was already served.

## Options

| Option | Result |
|---|---|
| Store the row at its original timestamp | Rejected. Served reads change, and replicas that drop old deletes at different times disagree. |
| The origin in the record's request ID | Rejected. It takes 24 bytes, the ID orders tied versions, and earlier imports have stored other meanings there. |
| **A record at its commit timestamp, with a flag and an origin of 8 bytes** | Chosen. |
| The highest origin in each index record | [Added later](bugs/hidden-loaded-rows-slow-first-scan.md), only in the records whose origin differs from their timestamp. The measurements below precede it. |

A shortcut that proves "hidden" from a highest commit stays correct. Those that prove "not hidden" use the lowest origin of a table or buffer.
A compaction rewrites a loaded version as an ordinary one at its origin, where it would drop a point delete and no tombstone covers the origin.
Nothing schedules a compaction only for that: it would write a whole migration again.

## What the model of loads did not show

- The highest cutoff over a key no longer decides. After an undo, it belongs to a tombstone that does not apply, and a later one with a lower cutoff does.
  The cursor then searches the later tombstones alone. The page cache, which compared cutoffs, needed the same search.
- A cached page assumed that a new first row is newer than its other rows. Once compaction had rewritten a loaded one, retention removed it
  from storage but not from the page. A model-labelled review found that, and reproduced it on one node in 75 s. The page now tracks the lowest origin.
- A span summary kept each row under its returned timestamp, at which the undone purge hid it. Its rows now count as loaded at the summary's timestamp.
- The manifest drops tombstones in batches. A restart brought back one that the index had dropped, and it hid a rewritten row. Recovery now omits those.
- A table's garbage timestamp counted point deletes, so each erasure would have rewritten the tables of an open job. Format 4 keeps the two apart.

## Measurements

`BenchmarkArrangements`, six tables and a buffer, forward, one run on a busy machine. "Undone" has an earlier tombstone over every origin.
Each cell is the first read of 50 rows behind about 100,000 hidden ones, and a repeated read over one without deletes.

| Arrangement | Ordinary | Loaded | Undone |
|---|---|---|---|
| One retention purge | 0.16 ms; 2.2 | **9.0 ms**; 0.56 | **8.9 ms**; 0.53 |
| Random cutoffs | 3.9 ms; 0.51 | 19 ms; 0.42 | 26 ms; 0.44 |
| Single rows, one in 61 left | 1.9 ms; 0.60 | 1.6 ms; 0.63 | 2.2 ms; 0.55 |

The longest page took 7 ms. The cost ends when the purge is erased, because that compaction also rewrites the remaining rows.

Ordinary rows, in `BenchmarkMessaging`: eleven alternating pairs on the busy machine differed by −5% to +15% of CPU time for a write and its read, with a median of +3%.
I had computed a record's size without a branch; one branch now skips both optional fields. Five pairs that then shared one core, so that both met the same
noise, differed by −2.0% to +4.0%, with a median of +0.3%. I did not separate the effect of that change from that of the method.

`BenchmarkLookUpKeys`, for 1,000 sorted keys and cached blocks:

| Keys | One batch | 1,000 gets |
|---|---|---|
| In a span without rows, as in a migration | 8.5 µs | 790 µs |
| Adjacent rows | 220 µs | 1,400 µs |
| Every 500th row | **2,500 µs** | 1,900 µs |

With a fixed 16 steps before each seek, the last case took 3,700 µs.
