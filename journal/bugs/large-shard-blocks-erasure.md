# After a split, a node with less free space than the shard's tables stops erasure

State: partly fixed

- Group: Erasure and access
- Trigger: A disk fills before its tables from before cluster version 7 are divided, and one of those exceeds its free space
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

**Still open:** A larger table from before cluster version 7, or from a larger disk, if a split has shared it or most of its blocks have garbage. Such tables are divided at 2 MiB/s while there is space, unless the erasure deadline is so short that an erasure is always under two minutes away. Otherwise its rewrite is repeated every two seconds, and the receipt does not name the disk.

**Tests:** `TestPurgeIsErasedBesideSharedTablesThatFitOnlyOneAtATime` and `TestPurgeIsErasedBesideASharedTableThatExceedsTheFreeSpace` in `internal/simulation`. The latter's case without a bound is expected to fail.
