# After a split, a node with less free space than the shard's tables stops erasure

State: partly fixed

- Group: Erasure and access
- Trigger: A disk fills while two shards share a table from before cluster version 7, and the part of each exceeds the free space
- Effect: Erasure waits, and the receipt names the node but not its disk
- Workaround: Free space on that node

**Found by:** a model tester of the fixes for full disks. It predates them.

**How it showed:** A shard of 75 MiB split, so both parts shared its tables. One of three nodes then had 70 MiB left: below its reserve, and above its reservations of 21 MiB. A purge of one row was not erased after
two deadlines, in 3 of 3 runs if the row was the bound and 1 of 2 otherwise. The receipt said `overdue` and named the node, but not its disk. With free space it was erased after 36 s.
At the default `--split-size`, that needs a volume under about 30 GiB, by the formula of the reservations.

**Cause:** Erasure cannot revise a shared table in place (`isOwn`), so it rewrites the whole shard into one output, fails with `ENOSPC`, and repeats that every two seconds. Each table would fit alone.
`prepareVoter` refuses the merge of the bound for the same reason.

Reclamation already rewrote such tables one at a time, but only if at least 4% of one belonged to the other part.

**Fix:** If an erasure is due on a full disk and its tables do not fit together, each that has keys outside the shard is first rewritten alone, once no other shard uses it. Each rewrite returns its space,
and the erasure then revises the tables in place. On real processes the purge was erased after 34 s if the row was the bound, and after 35 s if not (one run each).

**Second fix:** [Bounded tables](../bounded-tables.md) replace that. Each fits in the reservation for compactions, and an erasure rewrites one at a time.

**Third fix:** A larger table, from before cluster version 7 or from a larger disk, is divided within its own space. After the erasure has written half of the free space,
a revision frees the blocks that it has passed, and any of another shard that no longer uses the file. Each revision reads the rest of the table, so this runs only if the table does not fit twice.

**Still open:** Two shards still share such a table, and neither's part fits. A revision would have to replace it in both checkpoints at once. Each shard rewrites its part at its next erasure,
so the disk must fill within about a day of the split. The rewrite is then repeated every two seconds, and the receipt does not name the disk.

**Tests:** `TestErasureDividesATableThatExceedsTheFreeSpace` and `TestCrashAtEveryFileOperationOfADivisionInPlace` in `internal/lsm`. `TestPurgeIsErasedBesideSharedTablesThatFitOnlyOneAtATime` and
`TestPurgeIsErasedBesideASharedTableThatExceedsTheFreeSpace` in `internal/simulation`, where `TestPurgeIsErasedBesideASharedTableWhoseHalvesExceedTheFreeSpace` is expected to fail.
