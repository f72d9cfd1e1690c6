# A recovery replaces a live shard by a merged one that has an old lineage

State: fixed

**Found by:** a model tester of the operator's tools.

**How it showed:** Release 0.5.0 had recovered the right one of two shards. After the upgrade, the shards merged and split again while one node was down.
That node took part in a later `recover`, which discarded the current replicas for its old one. Acknowledged writes were lost, and purged rows returned.

**Cause:** Descriptors keep their lineage for ever, and a merge keeps only the target's. Every plan let a longer lineage replace all overlapping shards.

**Fix:** Only the plan of a cluster without a predecessor compares lineages. A cluster with a lineage founds a successor before it serves, so no merge
precedes that plan. Removing the lineages from the descriptors was rejected: one generation would have two descriptors.

**Test:** `TestLineageReplacesNoShardOfASuccessor` in `internal/recovery`.

**Cost:** None.
