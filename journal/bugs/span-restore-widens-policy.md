# A restore of a span installed a policy outside it, without the exemptions

State: fixed

**Found by:** a model tester of the operator's tools.

**How it showed:** After a restore of `acme/general/`, the policy of `acme/` removed rows that were imported into the exempt `acme/legal/`.

**Cause:** Seals and holds were clipped to the span, but policies were not.

**Fix:** Policies are clipped, and the innermost of those with the same span remains. Restoring the outer exemptions instead would apply the policy to keys whose holds are missing.

**Test:** `TestRestoreOfASpanHasNoPolicyOutsideIt` in `internal/simulation`.

**Cost:** A clipped policy has a new ID.
