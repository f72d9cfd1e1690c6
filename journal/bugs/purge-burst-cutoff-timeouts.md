# A burst of purges times out its cutoffs in TypeScript and asyncio

State: open

**Found by:** a model tester of the clients.

**How it showed:** Of 1,000 concurrent purges on an idle cluster, all failed with `CUTOFF_TIMEOUT` in TypeScript, and over 950 in asyncio. All
succeeded in Go. Nothing was removed by the failed ones.

**Cause:** Only the Go client shares requests for cutoffs. TypeScript makes and hedges one for each purge. `tidemark.aio` keeps one of 64 threads for
a whole purge, so the 250 ms of the others pass in its queue.

**Fix:** None was tried. Both could share a request among the waiting purges, and asyncio could leave the thread once the cutoff is fixed.

**Test:** The expected failures `test_cutoff_does_not_wait_for_the_write_of_another_purge` in `clients/python`, and "concurrent purges share their
requests for a cutoff" in `clients/typescript`.
