# A node that lost its manifest does not rebuild a replica that fits on its disk

State: fixed

**Found by:** a model tester of the fixes for [kept files and logs](kept-files-removed-for-another-shard.md).

**How it showed:** A node had 80 MiB free and a reserve of 75 MiB. It missed 20 MB, and lost its manifest. It removed its old tables, but its transfers restarted
for the 30 s of the run, so the shard kept four voters. No answer was wrong. `b80e273` does the same.

**Cause:** A node below its reserve refuses a snapshot that creates a replica. It checked that again after the transfer, when the snapshot's own bytes counted, and then discarded
them. The kept log that the snapshot replaces counted too, and is removed only after that check.

**Failed attempt:** A voter's kept log counted as free space, and a transfer that had begun could end in the reserve. The tester's script was then repaired after 3 s in three runs of three.
But the node ended below its reserve, so its shards refused all 20 puts that followed, whereas the shard with four voters had accepted them. That is worse than a missing
replica, which `status` and the alerts report, so the change was undone. A fix must also let a shard take puts while one voter is below its reserve.

**Fix:** The same change, once [a shard took puts with a full voter](../full-minority.md).

**Test:** `TestLostReplicaIsRebuiltIntoTheReserve` in `internal/store`.
