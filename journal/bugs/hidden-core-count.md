# A node decodes its log on one core when it starts

State: fixed

**Found by:** reading the code, when the limit of long scans needed the same number.

**How it showed:** Only as time.

**Cause:** The server wraps its executor, and the wrapper lacked the optional method `GetCoreCount`. The store therefore saw one core.

**Fix:** The wrapper passes the count on.

**Test:** `TestWrappedExecutorReportsItsCores` in `internal/server/data`.
