# Behind 100,000 tombstones, a first scan and scans at varying timestamps are over 10 times slower

State: fixed

**Found by:** the project's own review; the manual or the journal admitted it, and a model tester of storage measured it on real processes.

**How it showed:** A replica's first scan took 38 to 63 ms, which is 140 to 260 times the usual. Scans at random historical timestamps were
9 to 12 times slower.

**Cause:** The first scan on each replica builds the deletion vectors and summaries. A block that mixes hidden versions with later ones is
examined again at each new timestamp.

**Attempt, not kept:** A scan tested each block with a deletion vector for emptiness on entering it, in one pass without decoding its records. The ratios are for
random timestamps in `BenchmarkArrangements/rewritten/one-table/reverse=false`, in three runs each that alternated with the unchanged code, on a busy machine.

| Variant | Ratio before | Ratio after | First scan, before and after |
|---|---|---|---|
| A loop of its own | 679, 860, 1,086 | 187, 213, 248 | 14 to 18 ms; 11 to 14 ms |
| `FindEmptyInterval` as it is | 714, 901, 929 | 388, 630, 661 | 15 to 17 ms; 15 to 27 ms |
| `FindEmptyInterval` without a call for each record | 596, 638, 803 | 162, 395, 397 | 13 to 16 ms; 15 to 20 ms |

On real processes the last variant took 2.1 and 2.2 ms at random timestamps, instead of 3.5 ms in one run without it. A scan without tombstones took 0.5 ms on that machine.
The first scan stayed at 46 to 51 ms. So the scan still enters every mixed block, and twice the hidden rows would undo the gain. That did not justify a change to the
code that decides which rows a scan omits.

**Why a first scan must read every block:** The index has only a block's key bounds and highest timestamp. If the tombstones leave a gap between those bounds, a block
with a visible row in the gap has the same index record as a block without one. A correct scan must read both, unless something has read them before.
Building the vectors in the background was rejected on paper: every replica would read its tables after each start, into a cache of 1% of its memory, and a scan soon after the start would still wait.

**Fix:** Every replica keeps a [visibility index](../visibility-index.md) of the spans with many tombstones. Limiting it to those removed the objection to building it at each start.

**Test:** `TestFirstScanBehindManyTombstonesIsCheap` and `TestScansAtVaryingTimestampsBehindManyTombstonesAreCheap` in `internal/lsm`, which
count work.
