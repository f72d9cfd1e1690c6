# A refused or unrelated import ended a tenant's retention

State: fixed

**Found by:** a model tester that followed the manual.

**How it showed:** `import --undo POLICY_ID` set the policy to `forever` although the file was malformed, or had only other keys. No output mentioned it.

**Cause:** Resolving the ID stopped the policy, before any file was read. `backup restore --live` stopped it even if none of its purges overlapped the span.

**Fix:** Resolving changes nothing. The policy is stopped just before its purges are [marked](refused-undo-marks-purge.md), and the command prints its previous `--keep`.

**Test:** `TestRefusedUndoChangesNothing` in `internal/cli`.

**Cost:** Not measured.
