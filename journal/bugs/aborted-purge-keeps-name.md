# A named purge that was refused after an abort kept its name and cutoff

State: fixed

**Found by:** a model that read the fix of [refused runs](refused-name-claim.md). A scripted simulation then showed it.

**How it showed:** A named batch aborted, and its client repeated it under a new request ID. A full disk or a purge limit refused that attempt.
The next run used the refused run's cutoff, which keeps the rows written since.

**Cause:** Every takeover of a claim counted as the rerun of an interrupted purge.

**Fix:** A claim stores its client's ID. A takeover by that client with the same cutoff is the same run, and a refusal of it frees the name.

**Test:** `TestNamedPurgeThatIsRefusedAfterAnAbortFreesItsName`.

**Cost:** One field in the claim. A client that repeats its own interrupted run with the same explicit cutoff, or with a seal, also frees the name if
it is refused. Neither run has then removed anything.
