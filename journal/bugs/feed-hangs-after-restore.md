# An open feed stays silent after a restore at the same addresses

State: open

**Found by:** a model tester of the clients.

**How it showed:** All nodes were replaced by empty ones, and a backup was restored. The open feeds of the command, Python and TypeScript had neither
an event nor an error 75 s later.

**Cause:** A restored cluster is no successor, so its refusal of the old cluster ID is a retryable `UNAVAILABLE`. Once a feed has resolved a
timestamp, its retries have no limit.

**Fix:** None was tried. A feed could end with the error of a replaced cluster once every endpoint that answers has named another cluster for the
client's timeout.

**Test:** The expected failure `TestFeedEndsOnceARestoredClusterHasEveryAddress` in `client`. The other clients have none.
