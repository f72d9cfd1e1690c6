# A named purge that failed as overloaded kept its name's cutoff

State: fixed

**Found by:** a model that reviewed [the fix of the rerun's cutoff](rerun-later-cutoff.md), which had weakened the manual instead.

**How it showed:** With a scripted cluster, the claim of a name succeeded, and the write was refused for overload or a permission just revoked. The call failed
with that refusal, although a refused call must have changed nothing. A later run had the old cutoff, and so kept the rows written since.

**Causes:**

1. The Go client treated the write as a new call, which `MaxPendingCalls`, `MaxPendingBytes` or a congested connection could refuse at once.
2. Every client reported the last attempt's refusal as the call's result, even if an earlier request had stored the claim.
3. A node answered `UNAVAILABLE` to a claim whose write to the directory had an unknown outcome, so a later refusal hid it.

**Fix:**

1. The write takes the place of its claim, and no limit of the client refuses it.
2. The clients repeat a write that a node refuses for overload until the call ends. The run is then interrupted, not refused, and fails as unavailable, with a message that
   says so. A named purge fails as overloaded only if every attempt was refused for overload, and as denied only without a claim.
3. The node answers `OUTCOME_UNKNOWN`, which the clients already report as an unconfirmed claim.

**Why the name is not freed in that case:** A node refuses for overload before it decodes the request, and the call has no time left. A request to free the name could be refused
or lost in the same way. Nor can the claim expire: the directory cannot tell a refused write from one with an unknown outcome, whose rerun needs the cutoff.

**Tests:** Those of `client/claim_test.go`, `test_named_purge_is_refused_only_if_its_name_is_unchanged` for Python, and "a named purge is refused only if its name is unchanged" for Node.js.

**Cost:** Some calls that failed as overloaded or denied now fail as unavailable, even if a node has freed the name. The Go client can exceed its pending limits by the writes of its claims.
