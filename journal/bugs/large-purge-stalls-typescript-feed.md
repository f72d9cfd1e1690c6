# One purge of very many spans stops a TypeScript feed

State: open

**Found by:** a model tester of deletion.

**How it showed:** After one batch of 140,000 range deletes on one shard, a TypeScript feed had no event and no error. With 70,000 it continued, as Go
did with both.

**Cause:** `listTombstones` ends a page only between commits, so the response exceeds the 17 MiB that the TypeScript client accepts. The client
retries that failure without a limit.

**Fix:** None was tried. A page could end within a commit by shortening its span, as it does for versions, and the client should fail on an oversized
response.

**Test:** The expected failure `TestPageOfChangesEndsWithinOnePurgeOfManySpans` in `internal/lsm`.
