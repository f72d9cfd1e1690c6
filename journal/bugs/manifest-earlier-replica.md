# An old manifest with an earlier replica dropped the newer log, and recorded no loss

State: fixed

- **Found by** a model's reading of the store, and reproduced in a store test. It was not run on real processes.
- **Symptom.** A replica moved away from a node and back. The node then started with its `tables/` from before the first move, and its current log.
  It removed the log of the later replica, with its acknowledged writes. It recorded no loss, so a recovery election would have counted its disk as sound.
  Returning the right manifest did not bring the entries back.
- **Cause.** A log counted as an orphan only if the manifest lacked its shard. The manifest had the shard, under another replica ID.
- **Fix.** A log whose replica ID is above the manifest's is an orphan too: the node records the loss, and keeps that log and the tables that the manifest
  does not name. The earlier replica does not remove that log, unless a leader verifies it, which shows that a recovery gave up the move.
- **Tests.** `TestManifestWithAnEarlierReplicaRecordsALossAndKeepsTheLog` failed on both counts without the fix. `TestManifestWithAnEarlierReplicaIsRepaired`
  shows that the node still catches up and frees the log.
- **Cost.** None in a sound directory.
