# The first run of a purge by key commits after the refusal of its rerun

State: fixed

**Found by:** a model tester of the fixes for merges, whose record of requests had a receipt for a purge that every answer had refused.

**How it showed:** A purge by key timed out, its key was put again, and the rerun was refused because the first run "has removed nothing". In 96 of 564
such refusals, with timeouts below 16 ms, the first run committed at about that time and removed the newer row. Its caller had got an unknown outcome.

**Cause:** The rerun cancelled only the request ID in the claim. The first run's write has another ID, took the claim over, and was not
[verified](known-key-purge-rerun.md), because the claim listed its run first.

**Fix:** Before it answers, the refusal replaces the claim's first run by the ID that stands for unlisted runs. No run is the first after that, so every write is verified,
and no release frees the name for a new key cutoff. That ID is part of the existing format. A preview changes nothing, so its refusal still says that the first run may commit.

A preview has run ID 0, which is also that of the unlisted runs, so it counted as the first run of such a claim, and skipped the check. It no longer does.

**Rejected by argument:** Listing the refused run is not enough, because its client then releases the claim. Verifying every first run would refuse each purge of a key that is being written.

**Test:** `TestRefusedRerunOfPointDeletesEndsTheFirstRun`, and for the preview `TestRerunOfInterruptedPointDeletesRemovesNoNewerRow`, in `internal/simulation`.

**Cost:** One write to the directory for the first refusal of a name. A first run that is still in progress is then refused too. Below cluster version 4, only a read of the keys protects the row.
