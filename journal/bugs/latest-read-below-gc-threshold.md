# A latest read fails with BELOW_GC_THRESHOLD after a long stall

State: fixed

**Found by:** a model tester, who saw it four times on multi-gets after stalls longer than `--history`.

**How it showed:** A read without a timestamp failed with an error that no client retries.

**Cause:** A multi-get or scan of several shards, or a get on a named replica, first fixes its timestamp and then reads at it. The GC threshold can pass that timestamp in between.

**Fix:** The coordinator starts such a read again, twice at most, and then fails with `UNAVAILABLE`. The later pages of a scan name their timestamp, and still fail.

**Test:** `TestLatestReadStartsAgainIfItsTimestampLeavesTheHistory` in `internal/simulation`. It was not repeated on processes.

**Cost:** None.
