# A restore could give a held tombstone the ID of another purge

State: fixed

**Found by:** a model review of the backups. A model tester that checks recorded requests then showed it on a cluster.

**How it showed:** Files store no IDs of range deletes. A restore looked them up by commit timestamp, which purges of two shards can share. If one part had both, one got the other's ID.
Ten purges with one cutoff 450 ms ahead of the clocks suffice for such a tie. In the restored cluster, `import --undo` of one purge then also loaded the other's rows,
and `purge undo` of the other loaded nothing. Both cases pass with the fix.

**Fix:** The lookup also compares the spans. Two purges of one key have different commit timestamps.

**Test:** `TestHeldTombstonesWithOneCommitTimestampKeepTheirOwnIDs` in `internal/backup`.

**Cost:** A held part keeps the spans of its receipts in memory.
