# With an old client, a named purge with an unknown outcome loses its cutoff

State: fixed

**Found by:** a model tester of the fixes for named purges.

**How it showed:** With the Go client of 128b67c and current nodes, a named purge whose precondition failed reached its deadline, and reported `ErrOutcomeUnknown`. A row was written, and the precondition became true.
The rerun took a new cutoff, and removed that row, after 724 of 724 unknown outcomes. The current client kept the row after 344 of 344.

**Cause:** The old client sends one request, and never says whether the response has arrived. In each of these pairs the nodes receive the same requests, but the manual of 128b67c requires opposite results:

| The first run has an unknown outcome, so its cutoff must stay | The name is free, so the next run must cover every acknowledged write |
|---|---|
| The refusal by a seal or a precondition is lost. | That refusal arrives. |
| The request is lost before its claim. | There was no first run. |
| An abort is lost. The same client reruns with that cutoff, and a limit refuses it. | The abort arrives. The client retries within its call, and a limit refuses it. |

No node can therefore be right in both. The last row also covers a first run that ends without any result; nodes could tell that case apart, but not close the row.

**Failed attempt:** Nodes kept the claim after a failed precondition. In the tester's reproduction, all 221 reruns after an unknown outcome then kept the newer row, but all 81 runs after a reported refusal
succeeded with the old cutoff, and left a row that they had to remove. That turns a fault into a wrong answer in plain use. Without the change, 268 of 275 and 0 of 53 were wrong; with the current client, none.

**Fix:** Nodes [refuse that form](../required-fences-and-claims.md). The bug was first called unfixable, because the refusal stops the named purges of 128b67c until their client is upgraded.

**Tests:** `TestNamedWriteOutsideARunIsRefused` in `internal/simulation`. `TestLostRefusalKeepsTheCutoff` and `TestRefusedRerunAfterALostAbortKeepsTheCutoff` cover the first and the last row in the accepted form.
