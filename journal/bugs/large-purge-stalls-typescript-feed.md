# One purge of very many spans stops a TypeScript feed

State: partly fixed

**Found by:** a model tester of deletion.

**How it showed:** After one batch of 140,000 range deletes on one shard, a TypeScript feed had no event and no error. With 70,000 it continued, as Go
did with both.

**Cause:** `listTombstones` ends a page only between commits, so the response exceeds the 17 MiB that the TypeScript client accepts. The client
retries that failure without a limit.

**Fix:** The TypeScript client has no limit on the size of a response, like the other two. A node still puts all spans of one purge on one shard into one
response, which a gRPC caller with a limit cannot receive.

**Test:** "a feed receives a response above the limit of a request" in TypeScript. The reproduction got all 140,001 events.
`TestPageOfChangesEndsWithinOnePurgeOfManySpans` in `internal/lsm` is expected to fail.

**Cost:** None.
