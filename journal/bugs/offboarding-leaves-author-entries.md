# The recipe for offboarding leaves the words of the tenant's messages

State: fixed

**Found by:** a model tester of the manual.

**How it showed:** After the receipt said `erased`, the author entries still had each message's index keys, and so its terms.

**Cause:** Those entries lay outside `(tenant)`, and no operation of the manual covered them.

**Fix:** They lie in the channel's span, so a channel's purge, retention and offboarding remove them. Only the channel entries, which have no content,
lie outside, and offboarding names their span.

**Test:** `TestProcedureOffboardsOneTenant` in `internal/cli`.

**Cost:** One more span in the purge.
