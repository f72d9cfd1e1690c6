# Repeated bases of a shard's first keys delayed the first base of its last keys

State: open

**Found by:** a model tester of the fixes for bases, on real processes.

**How it showed:** A shard whose base outlasted `--every` took much longer to become restorable.

**Cause:** Its first runs were due again, and their requests shared the node's rate with the unfinished one.

**Fix:** None yet.

**Test:** `TestRepeatedBasesDoNotDelayKeysWithoutABase` in `internal/simulation`, which is expected to fail.

**Cost:** None.
