# One purge of very many spans stops a TypeScript feed

State: fixed

**Found by:** a model tester of deletion.

**How it showed:** After one batch of 140,000 range deletes on one shard, a TypeScript feed had no event and no error. With 70,000 it continued, as Go
did with both.

**Cause:** `listTombstones` ends a page only between commits, so the response exceeds the 17 MiB that the TypeScript client accepts. The client
retries that failure without a limit.

**Fix:** A page ends within a commit, by shortening its span, once its tombstones have twice the page's size. The TypeScript client has no limit on a response,
like the other two, so it also works with nodes of earlier releases.

**Test:** `TestPageOfChangesEndsWithinOnePurgeOfManySpans` in `internal/lsm`, and "a feed receives a response above the limit of a request" in TypeScript. The
reproduction got all 140,001 events.

**Cost:** Each page of such a purge lists and sorts its remaining spans.
