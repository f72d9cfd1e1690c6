# Removing a purge's temporary seal unseals a tenant that was offboarded meanwhile

State: open

**Found by:** the project's own review, as a limit of the seal that [excludes edits during a purge](bug-edit-survives-purge.md).

**How it showed:** In a simulated cluster, a span was sealed, a part of it was purged with a seal, and the first seal was removed. A put in
that part then succeeded.

**Cause:** Seals have no owners and do not nest, so `RemoveSeal` unseals its whole span.

**What is left:** No fix was attempted, for lack of time. Seals with owners need a change of format and of the API.

**Test:** `TestTenantThatIsOffboardedDuringAnotherPurgeStaysSealed` in `internal/simulation`.
