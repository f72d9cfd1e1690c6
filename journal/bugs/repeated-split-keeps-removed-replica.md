# A removed replica with a repeated split in its log stays, and stops erasure

State: fixed

**Found by:** a long run of the simulation, in seed 81050146 of `TestSeeds`. It was not run on real processes. The seed also fails before the recent changes to erasure.

**How it showed:** A node kept its replica of the directory shard after a move. That replica's GC threshold never advanced, so no later purge was reported erased.

**Cause:** A split was requested twice, so the second entry had the shard's own end key, and every replica refuses it when it is applied. The node was moved away with that entry unapplied.
`removeDepartedShard` keeps such a replica until descriptors prove or disprove the split. The parent does not contain the key, and the first split's child has the entry's generation,
so `DecideSplit` had no proof until that child changed.

**Fix:** `removeDepartedShard` ignores a split that has the generation of the applied descriptor and a first key outside its span. `checkSplit` refuses exactly such an entry, so it has no children.
The splits of a recovery plan skip that check, and are still awaited.

**Limit:** By reading, the replica can still stay if the change that began the entry's generation is unapplied too. A split or move of the shard that has the key ends that wait.

**Cost:** None. No format changes.

**Test:** `TestDepartedReplicaWithASplitAtItsEndKeyIsErased` in `internal/simulation`. Without the fix, 2 of its 10 seeds keep the replica.
