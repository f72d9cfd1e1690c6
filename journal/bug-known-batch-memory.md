# The largest cross-shard batch of small keys takes a node beyond its memory

State: open

**Found by:** the project's own review; the manual or the journal admitted it, and a model tester of access and limits showed it on real
processes.

**How it showed:** A batch of 838,860 keys of 4 bytes took the replicas to between 282 and 704 MiB under `--memory 256MiB`.

**Cause:** An unfinished cross-shard write is kept decoded, at over 100 bytes for each mutation.

**What is left:** No fix was attempted. Pending and prepared writes would have to stay encoded.

**Test:** `TestUnfinishedCrossShardWriteTakesAboutItsEncodedSize` in `internal/shard`.
