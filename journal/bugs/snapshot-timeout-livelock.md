# Snapshots of large values time each other out at a low rate limit

State: fixed

**Found by:** a model tester of the public interfaces.

**How it showed:** With `--snapshot-rate 2MiB` and values of 4 MB, seven of eight shards were still behind after twice the expected time.

**Cause:** 32 chunks of 4 MB reserved a minute of the rate limit, and the receiver gives up after 10 s without a chunk.

**Fix:** Messages have at most 256 KiB, as in [the overflow of the send queue](snapshot-queue-livelock.md), so all windows together
reserve 4 s.

**Test:** `TestSnapshotsOfLargeValuesAreSentOnce/low_rate_limit` in `internal/store`.

**Cost:** See that entry.
