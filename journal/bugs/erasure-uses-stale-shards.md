# The erasure of a person missed versions if a node that is cut off listed the shards

State: fixed

**Found by:** a model tester of the fixes for the manual. Only the manual of 0.12.0 has that script.

**How it showed:** One of three nodes was cut off from its peers, the tenant's shard split, and another tenant's export held one part. Where the client asked that node for the partitions,
the script exported both shards from the higher GC threshold, and `purge undo` then returned the person's rows. That was 12 of 34 erasures, in three runs.

**Cause:** `export --versions` read every shard from the highest GC threshold of its span, so [the script](erasure-misses-rows-of-lagging-shard.md) had to know every bound.
`ListPartitions` answers from the node's cached routes if the directory does not answer, which suffices for feeds.

**Fix:** The export reads each page from the threshold of that page's shard, which the shard's refusal reports. The script runs one export, and lists neither shards nor holds.
That also covers a split during the script. Refusing `ListPartitions` instead would not, and would keep consumers from starting while the directory has no quorum.

**Test:** `TestExportOfVersionsStartsAtEachShardsThreshold`, `TestProcedureErasesAPersonFromAShardWithOlderHistory` and `TestProcedureErasesAPersonFromAHeldChannel` in `internal/cli` fail without the change of the export.
They replace an expected failure that showed only the outdated list. On real processes, none of ten erasures then left a row, in one run. Another run ended early, after an error in its proxy, with a `CUTOFF_TIMEOUT` of the script's batch.

**Cost:** One more call for each page of about 1 MiB. The export of a span that contains a narrower hold has that hold's versions too.
