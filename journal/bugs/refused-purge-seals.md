# A refused purge had sealed its spans

State: fixed

A model tester of deletion sent a purge with a seal whose `id.timestamp` was 11 minutes ahead. It got `INVALID_ARGUMENT`, and every put in the span then failed as sealed.

**Cause.** Only the home shard's leader checked the ID, after the seal was logged.

**Fix.** The seal [commits with the write](known-partial-seal.md), so any refusal leaves none. `validatePurge` also checks the ID, the cutoff and the
limits before a name is claimed. `CheckPurge` shares it, and so refuses a future cutoff, as the purge does.

**Tests.** `TestPurgeWithARefusedRequestIDChangesNothing` and `TestCheckPurgeRefusesAFutureCutoff`.

**Cost.** `CheckPurge` makes one read if its cutoff is ahead of the node's clock; not measured.
