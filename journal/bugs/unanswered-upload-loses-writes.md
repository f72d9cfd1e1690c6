# One S3 request without a response stops a node's change files for a minute

State: fixed

**Found by:** a model tester of the public promises.

**How it showed:** The server never answered one upload. When the cluster was lost 55 s later, the restore lacked all rows of that time.

**Cause:** A round waits for its requests, whose shortest timeout was a minute.

**Fix:** Each call is repeated on a new connection once it has transferred no byte for 4 s, then 10 s, and fails after a minute more. A short timeout
of the whole call was rejected, because it fails large files. An exclusive creation starts at 10 s, and [recognizes the file](slow-store-stops-ledger.md)
of its own first attempt. A write to a `file://` repository cannot be withdrawn, and is not repeated.

**Test:** `TestStalledRequestIsRepeated` in `internal/backup/objectstore`.

**Cost:** A server that is silent for over 4 s gets the request again; not measured.
