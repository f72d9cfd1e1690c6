# Holding a person for a second case ends the copies for the first

State: fixed

**Found by:** a model tester of the manual's hold on one person, on real processes. No release has it.

**How it showed:** `mark-person` with `case-18` succeeded while `case-17` was open, and replaced it. Later posts would be copied only for the second case, and closing either would end both.

**Cause:** The person's row holds one case, and the script overwrote it.

**Fix:** The script refuses another case until the open one is closed. It does not exclude two scripts that start at the same moment.

**Test:** `TestProcedureHoldsOnePersonWhileAnotherIsErased` in `internal/cli`.

**Cost:** Two cases of one person share one set of copies.
