# Restored retention policies share one tombstone reserve

State: open

- Group: Erasure and access
- Trigger: After a restore, a shard's tombstone budget is full, and one tenant's policies have used the reserve that restored policies share
- Effect: Other restored policies there remove no rows, for up to `--history`
- Workaround: Set the policy again

**Found by:** the project's own review of [the reserves of policies](policies-share-tombstone-reserve.md).

**How it showed:** By reading: after a restore, one tenant's policies can again use up the reserve of another's in a shard whose tombstone budget is full.

**Cause:** A backup stores a policy as the API's `RetentionPolicy`, which has no author.

**Fix:** None was tried. It needs a gated field in the repository and in the restore command, which listings must omit. Setting a policy again gives it an author.

**Test:** The expected failure `TestPolicyKeepsItsAuthorInTheEncodingOfBackups` in `internal/shard/retentionset`.
