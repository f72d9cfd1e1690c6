# S3's status 409 failed an upload that its own slow attempt would have completed

State: fixed

**Found by:** a model-labelled review of S3's documentation, and then a mock server. It was not run on Amazon S3.

**How it showed:** `CreateFile` failed, and cancelled its first attempt, which was only slow.

**Cause:** `runAttempts` sends a second conditional PUT beside a stalled one. S3 answers that with `409 ConditionalRequestConflict`, to be retried, which `minio-go` does not.

**Fix:** Each attempt repeats its PUT after that code or `OperationAborted`, with a backoff from 50 ms to 2 s, until another attempt finishes or the call times out. A repetition recognizes its own file by the call ID.

**Test:** `TestCreationContinuesAfterAConflict` in `internal/backup/objectstore`.

**Cost:** A conflict that never ends takes the call's two minutes to fail.
