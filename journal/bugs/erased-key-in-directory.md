# A neighbor's hold copied the keys of purged rows into the directory

State: fixed

**Found by:** a model tester of the operator's tools.

**How it showed:** Three tenants shared a table. One got a hold, and the other two were purged. After the receipt said `erased`, 2 or 3 of 16 whole keys were still on the
directory's voters, where they would stay for the receipt retention. No value stayed.

**Cause:** A table that is behind the erasure schedule is reported with its first and last key. A table that a held shard shares is behind until its rewrite ends. The
directory stored those bounds in the cluster's watermarks, and the expiry of receipts copied them into its marks.

**Fix:** The directory widens each lagging span to whole shards before it stores it. Widening on the reporting node was rejected without a trial: with
old routes it would report keys that are already erased as lagging, which counts as a restored disk.

**Test:** `TestHoldKeepsNoKeyOfANeighborsErasedRow` in `internal/simulation`, of whose ten seeds one failed without the fix.

**Cost:** A lagging table delays the receipts of every shard that it overlaps, not only those of its own keys. Marks that were stored before the upgrade last until the receipt retention ends.
