# An edit between a purge's cutoff and its commit survives the purge

State: refuted

**Found by:** the project's own review; the manual or the journal admitted it.

**How it showed:** An edit with `if_timestamp` succeeded after the purge had fixed its cutoff, and the row remained after the purge.

**Check:** That is the rule, and no promise is broken. A purge must not remove what was written while it ran, and a key that is written after the
cutoff keeps its new value. A precondition, `if_not_purged` included, promises to fail only once the purge has committed, and it does. The history is serial: at its
commit timestamp the edit saw a row that every read also saw, and at its own the purge removed the versions up to its cutoff.

Each other outcome breaks a promise:

| Outcome | Why not |
|---|---|
| The purge removes the edit, or the edit keeps its row's earlier timestamp | An acknowledged write above the cutoff is lost. |
| The edit fails | Its shard cannot know of the purge. With an explicit cutoff, nothing has been sent yet, so the run equals one without a purge, in which the edit must succeed. With a default cutoff, the run equals a dry run, or one whose caller has died. |
| The purge takes a later cutoff | It removes new messages that were written while it ran. |

A caller that wants the edit excluded must announce the purge first. A [seal](../../docs/seals.md) is that announcement.

**Test:** `TestEditBetweenAPurgesCutoffAndItsCommitSurvives` in `internal/simulation`. It replaces an expected failure that asked for the edit's removal, and also
requires that an edit after the commit fails.
