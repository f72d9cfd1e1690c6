# Overload freed the name of a purge whose outcome was unknown

State: fixed

**Found by:** a model tester of the fix for [an overloaded purge's name](bug-overloaded-purge-keeps-name.md).

**How it showed:** A node was at its limit of forwarded requests. `delete-range --name` reached its timeout during an attempt, and exited with 4. Its rerun took a new cutoff,
and removed a row that was written after the first run, in 7 of 7 reruns. b80e273 does so too.

**Cause:** A node freed the name after every refusal that a leader does not record, including `OVERLOADED`. The clients retry that one, and assume that their claim lasts.

**Fix:** Overload never frees a name. A request that holds the claim and is then refused for overload fails as `UNAVAILABLE`, so `OVERLOADED` still means that the request changed nothing,
also for a purge with a seal and for a gRPC caller that sends no `claims_only`. All clients retry that code, and report it as an interrupted run.

On real processes, 8 of 8 reruns after exit code 4 now keep the newer row.

**Test:** `TestOverloadAfterAClaimKeepsTheCutoff` in `internal/simulation`.

**Cost:** A named purge with a seal, or one without `claims_only`, that overload ends after its claim now fails as unavailable, and keeps its name.
