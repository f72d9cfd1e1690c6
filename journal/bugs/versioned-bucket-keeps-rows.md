# A bucket with versioning keeps rows that receipts report as gone

State: fixed

**Found by:** a model tester of the operating environment.

**How it showed:** After `--keep`, the receipt omitted the repository, while two object versions had the purged value.

**Cause:** A deletion in such a bucket only adds a marker, and nothing checked for versioning.

**Fix:** If the last write returned a version ID, the store asks for the bucket's versioning, and assumes it if the question is forbidden. Attaching
such a bucket is refused. If versioning is enabled later, the backups continue, but each pass of the expiry reports it and leaves the receipts as they
are. Failing each write was rejected, because it would stop the backups.

**Test:** `TestVersioningIsDetectedAfterAWrite` in `internal/backup/objectstore`, and `TestVersionedBucketIsRefusedOrStaysInTheReceipts` in
`internal/simulation`.

**Cost:** A new refusal, and one more write when attaching. The operator must delete old versions before suspending versioning.
