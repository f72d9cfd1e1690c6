# A former leader of the directory expired names by an old retention

State: fixed

**Found by:** a model that read the code. A scripted simulation then showed it.

**How it showed:** The directory's leader was cut off as it began an expiry, and the receipt retention was raised. When it came back, it removed a
name that the new retention keeps. The rerun of that purge then removed a newer row.

**Cause:** The expiry used the node's copy of the setting, and nothing tied its write to that value.

**Fix:** An expiry reads the row `purge/expired`, on which all its writes are conditional, and then confirms the retention with the directory.
A change of the retention rewrites that row before it returns. The confirmation alone is not enough, because the write can be delayed after it.

**Test:** `TestFormerDirectoryLeaderExpiresNoNameByAnOldRetention`. Each half of the fix has a case that fails without it.

**Cost:** One more call for each expiry, and one more write for each change of the retention.
