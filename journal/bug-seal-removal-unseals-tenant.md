# Removing a purge's temporary seal unsealed a tenant that was offboarded meanwhile

State: fixed

**Found by:** the project's own review, as a limit of the seal that [excludes edits during a purge](bug-edit-survives-purge.md).

**How it showed:** In a simulated cluster, a span was sealed, a part of it was purged with a seal, and the first seal was removed. A put in
that part then succeeded.

**Cause:** A removal could not say which seal it meant, so `RemoveSeal` unsealed its whole span.

**Fix:** A seal can have an owner. It lies beside all other seals, and a removal with that owner ends it alone. The manual's procedure now uses one.
A removal without an owner still unseals every key, as promised, which also clears the seal of a job that crashed.

**Why the caller must name the seal:** Take "seal a tenant, purge it with a seal, remove the seal of the tenant". A retention job that overlaps an
offboarding sends these calls, and needs the tenant to stay sealed. An operator who freezes, empties and reopens a tenant sends the same ones, and
needs it unsealed. No rule on the old requests serves both.

Rejected on paper: removing only the seals with the timestamp that `CreateSeal` returned. A creation overwrites the timestamps of earlier
seals, and two temporary seals that overlap would still end each other.

**Tests:** `TestTenantThatIsOffboardedDuringAnotherPurgeStaysSealed`, whose temporary seal now has an owner, and the other tests of
`internal/simulation/owned_seals_test.go`. The random simulation draws owners, and the checker knows them.

**Cost:** The field `owner`, `--owner`, two Go methods, and `owned_seals` in checkpoints. A shard takes 1,024 such seals. A program that follows the
earlier procedure must add an owner to gain anything.
