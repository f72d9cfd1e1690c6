# A burst of purges times out its cutoffs in TypeScript and asyncio

State: fixed

**Found by:** a model tester of the clients.

**How it showed:** Of 1,000 concurrent purges on an idle cluster, all failed with `CUTOFF_TIMEOUT` in TypeScript, and over 950 in asyncio. All
succeeded in Go. Nothing was removed by the failed ones.

**Cause:** Only the Go client shares requests for cutoffs. TypeScript makes and hedges one for each purge. `tidemark.aio` keeps one of 64 threads for
a whole purge, so the 250 ms of the others pass in its queue.

**Fix:** More than eight purges that begin in one cycle of the event loop share requests, 512 at most in each. These clients know no routes, so unlike Go's a
request crosses shards. One that is refused, or unanswered for a quarter of the timeout, is divided into eight, so a denied span or an unavailable shard fails
only its own purges. asyncio uses a cutoff's thread only for the cutoff.

**Test:** `test_cutoff_does_not_wait_for_the_write_of_another_purge`, `test_purges_share_a_cutoff_and_fail_alone`, and their counterparts in TypeScript's
`concurrency.test.ts`. In the reproduction none of 1,000 purges failed in either client.

**Cost:** A purge that shares a request with one of an unavailable shard can wait three quarters of the cutoff's timeout. asyncio has up to 64 more threads.
