# A take-over shortened a legal hold for all later restores

State: fixed

**Found by:** a model tester of the backups.

**How it showed:** A cluster restored a time before a hold's base with `--take-over`. A later restore of that base could not read the held row. Neither
command said so.

**Cause:** A restore raises a hold to the history of its bases, and the new writer copied that hold over the ledger's.

**Fix:** The take-over's record keeps the holds as they were, and a restore starts from those while they are not released. The plan prints each hold
that it shortens. Keeping the original in the ledger's settings was rejected: the new writer's bases would request history that it lacks.
Holds that 0.9.0 has shortened stay so.

**Test:** `TestHoldThatATakeOverHasShortenedReturnsWithALaterBase` in `internal/simulation`.

**Cost:** Two fields; not measured.
