# A shard that serves on old disks continues the change files of the writes that it has lost

State: open

**Found by:** a model tester of the successors, by reading. It was reproduced in the simulation only.

**How it shows:** All voters of a data shard return to old disks and serve again, while the directory keeps its own. That exceeds the fault model. Until the span has a new base,
a restore succeeds, and has both the lost writes and the later ones. This holds with and without a later `recover`. Release 0.10.0 refused the default restore after a `recover`.

**Cause:** A change file names a span and an interval, but not the log from which it came. The shard's timestamps pass the lost interval, so its new files continue the old ones.
[The check at a take-over](restore-has-given-up-writes.md) relies on the directory, which here knows the lost writes' files as its own. By reading, it also misses a shard whose disks are older than
the directory's if the ledger has no segment that the directory lacks, or if the original ran on while the copies served.

**Possible fix:** Let each piece name a position and a digest of its shard's log, and each shard keep what proves that it has passed that position. That changes two formats, and was not attempted.
Refusing after every recovery would hide only one of the two cases, and would leave [every successor's writes without a backup](successor-unprotected-writes.md) until its bases exist.

**Workaround:** Run `tidemark backup create` after any return to old disks.

**Test:** `TestRestoreLacksTheWritesThatAShardHasLostUnderACurrentDirectory` in `internal/simulation` is expected to fail.
