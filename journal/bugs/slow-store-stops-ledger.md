# An S3 server that needs over 10 s for a segment stops all backups

State: fixed

**Found by:** a model tester of the fixes for the backup repository and take-overs.

**How it showed:** The server answered each upload of a segment after 12 s. `backup create` had no base after 180 s, and `status` said
"another writer has changed the ledger". With 8 s, and in 0.9.0, the command succeeded.

**Cause:** The [repetition of a stalled request](unanswered-upload-loses-writes.md) found the segment of its own first attempt, and reported a conflict.
The writer then loaded the ledger again, before it had planned any base.

**Fix:** An exclusive creation stores a random call ID in the object's metadata. A repetition that conflicts reads that, and succeeds if it is its own.
Comparing the content was rejected: two leaders can write equal segments, and both would then remove each other's unpublished bases.

**Test:** `TestRepeatedCreationRecognizesItsOwnFile` in `internal/backup/objectstore`.

**Cost:** One more request after a repetition that conflicts; not measured. A server that drops user metadata still reports the conflict.
