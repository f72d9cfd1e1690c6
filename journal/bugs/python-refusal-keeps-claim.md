# The Python client reports a named purge as refused although its name keeps the cutoff

State: fixed

**Found by:** a model tester of the clients, by reading. Its script then showed it on five nodes, and passed without the trigger.

**How it showed:** The claim of a name was stored, its response was lost, and the retry was denied after a revocation. The caller got `PermissionDeniedError`.
The next run had the refused run's cutoff, so a row written between the two remained. A delayed claim whose retry a limit refuses has the same effect.

**Cause:** `_write_batch` ignores `retry.may_have_applied` while `claims_only` is set, unless the last failure is an unknown outcome or an overload.

**Fix:** Any failure after a claim that may have applied raises `UnavailableError`.

The Go client and the Node.js example already did so, with one gap that Python shared. If a concurrent run cancels the claim's ID, `ABORTED` ends the doubt about that ID, although the claim was
stored. A refusal of the next ID was then reported without a release. All three now release the claim first.

**Tests:** `test_refusal_after_a_lost_response_to_a_claim_is_an_interruption`, `test_claim_that_is_refused_after_an_abort_is_released` and `TestClaimThatIsRefusedAfterAnAbortIsReleased`.
