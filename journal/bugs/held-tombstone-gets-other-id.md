# A restore could give a held tombstone the ID of another purge

State: fixed

**Found by:** a model review of the backups. It was confirmed by reading, and not run on a cluster.

**How it showed:** Files store no IDs of range deletes. A restore looked them up by commit timestamp, which purges of two shards can share. If one part had both, one got the other's ID.

**Fix:** The lookup also compares the spans. Two purges of one key have different commit timestamps.

**Test:** `TestHeldTombstonesWithOneCommitTimestampKeepTheirOwnIDs` in `internal/backup`.

**Cost:** A held part keeps the spans of its receipts in memory.
