# Bounded table files

## Problem

A run was one file, so any rewrite needed as much free space as its output, up to the whole shard. That caused three open bugs
([one](bugs/large-shard-blocks-erasure.md), [two](bugs/shared-merge-still-futile.md), [three](bugs/snapshot-needs-disk-space.md)), made a split rewrite the whole shard,
and kept shards at 1 GiB: the reservation for compactions was sized for one.

## Options

Cutting the output into files is easy. The difficulty is to commit the first file while the inputs, whose bounds differ, still have its keys.

| Option | Verdict |
|---|---|
| Commit the output, and leave the inputs whole | Needs no format, but is wrong: the output has dropped point deletes whose rows are still in an input. |
| The same bounds in all runs | Needs no format. A flush of 4 MB would write 80 files in a shard of 5 GiB. |
| Rewrite the rest of each input at each commit | Multiplies the writes by the fan-in. |
| Store a start key with each partly merged input | The manifest would hold users' keys, and its superseded records would need an erasure. |
| **Store the position of that key in the input's file** (chosen) | Two gated fields of the manifest, and no change of the table format. One block read per input and step. |

Runs could be inferred from ascending spans. They are stored, because a run would break up whenever an erasure shrinks one of its files.

## Design

**A merge** (`tableMerge`) writes one table, commits it and releases the inputs that it has passed. The output joins the largest input run, so a merge in progress adds no run.
A full table that overlaps no other input is not rewritten. So an interrupted merge continues where it ended without further state, and ascending keys are written about once.

**An erasure** was one merge of all tables with garbage, which routed each entry to a revision or to the output. That cannot commit early: a revision is unreadable until its file ends,
and a point delete must outlive the row in another file. It now rewrites one table at a time, oldest run first. The tables that may shadow it are **witnesses**: the merge reads them from the watermark on,
and writes nothing of them. A point delete is dropped once no pending table has an earlier timestamp. After late writes one can remain, and its table is rewritten again at the end.
Runs that would mostly be rewritten anyway are merged, if there is space for that.

**Space recovery** is the same rewrite of one table. That deleted the separate cases for tables of a split and for shadowed tables.

**The limit** is 1/24 of the disk's reservation for compactions, from 256 KiB to 64 MiB. A full table keeps a quarter of its samples, so that their memory per byte does not grow.

Before cluster version 7 the limit is infinite, and the same code writes neither field.

## Interactions

| With | Test, or why there is none |
|---|---|
| Crashes, splits, snapshots, held views, late writes, loads | `TestRandomOperationsMatchReferenceMap`, `TestCrashAtEveryFileOperation` and the load model have tables of about one batch, and interrupt half of their compactions between two steps. |
| Splits | `TestSplitSharesOneTableOfEachRun`. A split cancels a merge, whose committed part stays. |
| Shard merges, moves, recovery, old disks, backups, feeds, holds, seals, undo | Four fifths of the simulation's seeds have tables of 64 B to 1 KiB. These features read through the merger, which hides the files. |
| Cross-shard writes | `TestErasureKeepsAPointDeleteUntilANewerRunHasLostItsRow`, with a crash at each operation |
| Purges and erasure | `TestErasureRemovesTheMergedPartOfATable`, `TestErasureOfSparseGarbageKeepsExactlyTheReadableVersions`, `TestRepeatedRevisionsKeepExactlyTheRows` |
| Full disks | `TestRewritesNeedTheSpaceOfAFewTables`, `TestPurgeFreesADiskThatOneShardNearlyFills`, and the tests of the three bugs |
| Mixed releases | `TestEarlierClusterVersionGetsNoFieldOfBoundedTables`, `TestGoldenDirectoriesOpen`, `FuzzTableReference`. The snapshot stream is unchanged. |
| Roles | None: tables are local to a node. |

Nine broken variants, such as a read path that ignores `start`, each fail one of these tests. Three of the first six survived the random models, because a stale row needs a dropped
point delete and an interrupted merge together. `TestNoReadSeesTheMergedPartOfATable` scripts that.

The old mechanism is `internal/lsm` of release 0.13.0; [experiments/whole-run-tables](../experiments/whole-run-tables/README.md) compares with it.

## Limits

- A table of an earlier release is divided within the budget for rewrites, in 28 hours for 200 GB. At first only merges divided them, and a model tester showed that a full disk
  then never erased one: a window is not merged. The division needs the table's space once: its file is freed only at its end.
  If that does not fit, an erasure [frees the file as it goes](bugs/large-shard-blocks-erasure.md). While another shard uses the file, it commits only once: steps that free nothing would keep the disk's last space.
- The versions of one key stay in one table, however many there are.
- A view or an outgoing snapshot keeps the tables that it began with, and so the space that a merge would free.
