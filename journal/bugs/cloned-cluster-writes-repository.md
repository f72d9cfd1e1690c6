# A copy of a cluster wrote to the original's repository

State: fixed

**Found by:** a model tester that followed the leads of others.

**How it showed:** A staging cluster started from copies of all disks. A restore of production then had the copy's purge and put.

**Cause:** Only the cluster ID identified the writer.

**Fix:** The directory stores a random token before each append, and the segment repeats it. A writer that finds an unknown token is fenced. A token for each
election would not do, since a snapshot of a running cluster has it. Change files need no segment, so before its first one a node checks that the ledger is not ahead of
its directory. It skips that if the directory does not answer within a round. Nothing tells which cluster is the original: the first to append wins.

**Test:** `TestCopyOfAClusterWritesNothingToTheRepository` in `internal/simulation`.

**Cost:** One write of the directory for each segment. Without the directory, a restarted node's first change file is up to 8 s later. Not measured.
