# A node that cannot write to the repository keeps leading, so its shards get no backups

State: fixed

**Found by:** a model tester of the leads from earlier reviews.

**How it showed:** The S3 server refused the key of one node of five for 100 s. The shard that it led lost all of those writes with the cluster, and `status` named neither the node nor the error.

**Cause:** Only leaders write change files and the ledger, and a failure was only logged.

**Fix:** A leader that has written nothing for 12 s asks up to eight peers to write a probe file. If one can, and its own probe then fails or takes 2 s, it sets the restriction `no repository`,
which hands over its shards and the directory. It reports the error to the directory's leader. Such a node still takes over from a leader that drains or is degraded.
The first version reused the node's own recent probe, and restricted healthy nodes at the end of an outage of the whole repository. Letting followers write was rejected: it does not help the ledger.

**Test:** `TestBackupsContinueWhileOneLeaderCannotWriteToTheRepository`, `TestOutageOfTheWholeRepositoryRestrictsNoNode` and
`TestDrainingLeaderHandsOverAlthoughOnlyItCanWriteToTheRepository` in `internal/simulation`.

**Cost:** While writes fail, each node makes at most one probe a second. The other nodes carry the restricted one's leaderships. Not measured.
