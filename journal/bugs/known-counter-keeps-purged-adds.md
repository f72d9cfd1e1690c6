# An add between a purge's cutoff and its commit keeps the purged adds in the counter

State: unfixable

- Group: Lost data and wrong answers
- Trigger: A counter is incremented while a purge of it is in progress
- Effect: Its total keeps the purged increments
- Workaround: Purge with a seal. `since <= cutoff` identifies such a total.

**Found by:** a model review of weakened promises; a model tester of deletion showed it on real processes.

**How it showed:** Add 1000, take a cutoff, add 1, purge with that cutoff, add 1. The total is 1002, where the surviving adds sum to 2.

**Cause:** An add stores the whole total as a new row. The second add's row is above the cutoff, so it survives.

**Why there is no fix:** A cutoff may be any past time. To give the sum of the adds above it, a shard needs the counter's total at that time, for every time since the first add.
Those are the overwritten versions, which must leave the disks by the erasure deadline. Deltas are the same information. Once they are erased, "1000, cutoff, 1" and "1, cutoff, 1000" have left the same row,
and need different answers. A retention policy's cutoff is normally that old.

For a cutoff inside the history the shard has the earlier total, but each way to use it breaks another guarantee:

| Change | What breaks |
|---|---|
| The second add starts from zero | No shard knows yet that the cutoff will be used. If the purge never commits, 1000 is lost. |
| The purge removes the counter | A write above the cutoff does not survive. |
| The purge fails | A span with a busy counter can never be purged. |
| Reads subtract the total at the cutoff | One version has two values, so `if_timestamp` passes on a changed row, and a copy that applies the change feed diverges. The subtrahend must outlive its erasure. |
| The purge writes the difference | The range delete becomes a scan and a write for each counter, in apply. An undo cannot return the 1000, because a load never replaces a later put. |
| The third add subtracts | Reads until then have 1001, and it may come after the erasure. |

The last three also cannot tell a stored counter from any other value of 16 bytes, and would change such values.

**What works:** `since <= cutoff` identifies such a total, and `purge wait --require-empty` fails. A purge with a seal has no interval between cutoff and commit. Amounts that a cutoff must divide
need a row each, under a timestamp key.

**Test:** `TestPurgeRemovesTheAddsAtOrBelowItsCutoffFromACounter` in `internal/shard`, which is expected to fail.

## Second reading

Model-labelled, by reading only. **The argument holds.** For an old cutoff it is an impossibility. The change files of a backup have the earlier totals, but they are optional and expire,
and apply cannot depend on a repository. For a recent cutoff it is a conflict of guarantees: the add was acknowledged with its total, and a write above the cutoff must survive.
A flag on each counter's version would remove the last objection, about other values of 16 bytes, but none in the table.
