# A large batch with a range delete never gets its default cutoff

State: fixed

**Found by:** a model tester of the clients.

**How it showed:** On an idle cluster, a Python batch of one range delete and 700,000 puts raised `CutoffTimeoutError` in ten of ten calls, and one of
300,000 puts in one of two. Nothing was applied. TypeScript failed likewise in its one run.

**Cause:** `_write_batch` copies the request and sums the size of every operation before it requests the cutoff. That uses up the 250 ms, and the
error then blames the nodes. TypeScript's `createRequest` also precedes the cutoff.

**Fix:** A batch counts its bytes as it grows. Python requests the cutoff before it copies the batch, and a TypeScript request shares the batch's finished
mutations. asyncio must still copy at the call, which took 73 ms for 700,000 puts.

**Test:** `test_cutoff_does_not_wait_for_the_copy_of_its_batch`, and "a request shares the mutations of its batch" in TypeScript. On a real node, that batch of
700,000 puts got its default cutoff in each of the three clients, in one run each.

**Cost:** None.
