# The rerun of a named purge with an unknown outcome took a later cutoff

State: fixed

**Found by:** a model tester of purges.

**How it showed:** A named purge fixed its cutoff while the directory had no quorum, and ended with an unknown outcome. Its rerun after the
outage took a new cutoff, and removed a message that was written after the first run had returned.

**Cause:** One request stored the claim and sent the write. Without an answer, the client could not tell a run that may commit from
one whose cutoff no node had stored.

**Fix:** The Go and Python clients, the command line and the Node.js example first send the write with `claims_only`, which stores the
claim and removes nothing. They send the write itself only after that answer. A failure of the first request is "not applied",
so an unknown outcome implies a stored cutoff. The write takes over the claim as the retry after an abort does. That cancels the first
request's ID, so a delayed duplicate cannot claim a name that a refusal has freed.

Remembering the cutoff in the client was rejected: a rerun is usually another process.

**What no fix can change:** A run that is killed, or fails as not applied, before its claim is stored has left no state in the cluster. Its
rerun gets the same answers as a first run, and must cover the writes acknowledged before it. A caller that needs one cutoff in that case too
stores it, and passes it to each run.

**Tests:** `TestNamedPurgeHasAnUnknownOutcomeOnlyAfterItsCutoffIsStored` and its counterparts for Python and Node.js,
`TestClaimOnlyStoresTheCutoffAndRemovesNothing` and `TestRefusalAfterAClaimOnlyFreesTheName`. On real processes, the tester's first run
now fails as unavailable and not applied.

**Cost:** A first run of a named purge sends its batch twice, and adds a write to the directory and a `Cancel` on its home shard. Its time was not
measured. A refusal of the second request [left the name with its cutoff](overloaded-purge-keeps-name.md).
