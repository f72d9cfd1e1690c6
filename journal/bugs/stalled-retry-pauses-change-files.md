# After 16 s of unanswered uploads, the backups stay paused for another minute

State: fixed

**Found by:** a model tester of the operator's tools.

**How it showed:** An S3 server answered no upload for 16 s. The cluster was lost 50 s later, and the restore lacked the last 70 s.

**Cause:** A stalled request was abandoned after 4 s, then 10 s, then 60 s, the last for a slow server. The third attempt began inside the fault, and the node's only round waited for it.

**Fix:** A stalled attempt is no longer abandoned. Another starts beside it after 4 s, and then every 8 s, and the first outcome counts. No timeout has to tell a slow server from a lost request.
A round that has outlasted its interval is followed by the next at once. The same fault now loses 2 s.

**Test:** `TestUploadIsRepeatedUntilTheServerAnswersAgain` and `TestSlowResponseCountsAfterTheNextAttemptsHaveStarted` in `internal/backup/objectstore`.

**Cost:** A call that gets no answer holds up to 10 connections, and fails after 76 s instead of 74 s. A server that needs 30 s gets five copies of a request instead of three.
