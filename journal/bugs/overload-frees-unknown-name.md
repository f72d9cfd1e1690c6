# Overload freed the name of a purge whose outcome was unknown

State: fixed

**Found by:** a model tester of the fix for [an overloaded purge's name](overloaded-purge-keeps-name.md).

**How it showed:** A node was at its limit of forwarded requests. `delete-range --name` reached its timeout during an attempt, and exited with 4. Its rerun took a new cutoff,
and removed a row that was written after the first run, in 7 of 7 reruns. b80e273 does so too.

**Cause:** A node freed the name after every refusal that a leader does not record, including `OVERLOADED`. The clients retry that one, and assume that their claim lasts.

**Fix:** Overload never frees a name. A request that holds the claim and is then refused for overload fails as `UNAVAILABLE`, so `OVERLOADED` still means that the request changed nothing,
also for a purge with a seal and for a gRPC caller that sends no `claims_only`. All clients retry that code, and report it as an interrupted run.

On real processes, 8 of 8 reruns after exit code 4 now keep the newer row.

**The same mistake elsewhere:** A node also freed the name for a final refusal, such as a limit, a full disk, a seal or a precondition. If that response was lost, or an earlier attempt had
none, the client reported an unknown outcome, and the rerun took a new cutoff. A node cannot tell whether its response arrives, so only the client can decide. The write after a claim now has `keeps_claim`,
and no refusal frees its name. A client that knows of the refusal sends `releases_claim`, and reports the refusal only after that has succeeded. Otherwise it fails as unavailable.

That last case cannot be exact: the release or its response may be lost, so the name is either free or has the cutoff. The run has removed nothing, and its error says both.
A rerun that a seal or its precondition refuses still frees the name of an interrupted run, as documented, because its caller learns that neither run was applied.

**Tests:** `TestOverloadAfterAClaimKeepsTheCutoff`, `TestRefusalThatTheClientMayMissKeepsTheCutoff` and the tests of releases in `internal/simulation`, and
`TestNamedPurgeReleasesItsClaimOnlyAfterACertainRefusal` with its counterparts for Python and Node.js. `test_rerun_has_the_first_cutoff_only_if_the_refusal_was_lost` uses real processes.

**Cost:** A named purge with a seal, or one without `claims_only`, that overload ends after its claim now fails as unavailable, and keeps its name.
The API has two more fields, and a run that is refused after its claim sends its batch a third time.
