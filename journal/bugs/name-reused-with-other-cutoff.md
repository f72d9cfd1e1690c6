# A name with a client's explicit cutoff accepted any other cutoff

State: fixed

**Found by:** a model tester who followed earlier leads.

**How it showed:** After a Python call with `cutoff=`, a wider purge with the same name answered `Already run`, and removed nothing.

**Cause:** Cutoffs were compared only if both runs described how they had chosen them.

**Fix:** An explicit cutoff without a description is a way of its own: it matches the same cutoff, or another one without a description. The node decides that, so it covers all clients, and the stored claims that name the run of their cutoff.

**Test:** `TestRerunThatSpecifiesAnotherCutoffDifferentlyIsRefused` in `internal/simulation`. `TestInterruptedRunKeepsItsCutoff` had accepted such a rerun, and now expects its refusal.

**Cost:** A job that passes an explicit cutoff in one run and the default in the next is refused.
