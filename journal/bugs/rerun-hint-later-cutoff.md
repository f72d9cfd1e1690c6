# The failed rerun of a named purge reported a cutoff that it did not use

State: fixed

**Found by:** a model tester of the clients.

**How it showed:** Two runs of `delete-range --name N` ended with an unknown outcome. The second purged with the cutoff of the first, but its hint
"pass --cutoff" named its own later one. With that cutoff the name was refused, and the advice to choose another name then removed a row
that was written between the runs.

**Cause:** The answer to `claims_only` has the claim's cutoff. The Go and Python clients discarded it, and reported the one that they had sent.

**Fix:** Once the claim is confirmed, a failure reports the claim's cutoff, and so does the hint of `delete-range` and `batch`. That cutoff is accepted
with the name, and is safe without it. Before the claim is confirmed, the outcome is never unknown and no hint is printed. The errors of the Node.js example have no cutoff.

**Tests:** `TestFailedRerunOfANamedPurgeReportsTheCutoffOfItsClaim` and its Python counterpart. The reproduction on five processes keeps the newer row.

**Cost:** None.
