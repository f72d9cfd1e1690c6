# A node that lost its manifest does not rebuild a replica that fits on its disk

State: fixed

**Found by:** a model tester of the fixes for [kept files and logs](bug-kept-files-removed-for-another-shard.md).

**How it showed:** A node had 80 MiB free and a reserve of 75 MiB. It missed 20 MB, and lost its manifest. It removed its old tables, but its transfers restarted
for the 30 s of the run, so the shard kept four voters. No answer was wrong. `b80e273` does the same.

**Cause:** A node below its reserve refuses a snapshot that creates a replica. It checked that again after the transfer, when the snapshot's own bytes counted, and then discarded
them. The kept log that the snapshot replaces counted too, and is removed only after that check.

**Fix:** A voter's snapshot is a repair. Its kept log counts as free space, and a transfer that has begun may end in the reserve, like the catch-up of a replica
that the node still has. The rule for moves is unchanged, and tables still leave the log's part of the reserve.

**Test:** Both cases of `TestLostReplicaIsRebuiltIntoTheReserve` in `internal/store` failed without the fix. The tester's script was repaired after 3 s in three runs of three,
and without the fix in neither of two.

**Cost:** The repair can leave the node below its reserve, and its shards then refuse puts. In that script all 20 puts failed afterwards, whereas the shard with four voters
had accepted them. A node that is below its reserve even without the replica and its log still waits for space.
