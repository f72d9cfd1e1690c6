# A shard stays unavailable after its only node accepts the loss of a table

State: open

- Group: Outages and crashes
- Trigger: A shard's only node loses a table or its manifest
- Effect: The shard stays unavailable, also after `accept-data-loss`; for the directory, `export` fails too
- Workaround: Restore the file, or export or scan the other shards

A model tester of the storage fixes removed one table of a one-node cluster and created `accept-data-loss`, as the start error advised. The node started, but the shard
accepted no put or purge, and `recover` did nothing. After the loss of the manifest, that held for every shard and the directory.

**Cause.** The file only lets the start discard the log. The replica still waits for a snapshot, which no peer can send.

**Not fixed.** No operation creates a shard again without its rows, and none was attempted. The start error and the runbook say that the shard stays unavailable.
Restore the file, or export the other shards into a new cluster.

Starting the replica from its checkpoint without tables was considered, and is unsafe. The directory may be a backup from before the cluster grew. A leader could then append to the
emptied replica, which would answer without its rows. The tables may go only in the recovery election itself, and `recover` has no permit for a shard without a running replica.

**Test.** `TestSoleVoterServesItsShardAfterAnAcceptedLoss`, expected to fail.

**Cost.** None.
