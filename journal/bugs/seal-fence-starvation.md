# A neighbor's removals of seals starved every purge with a seal

State: fixed

A model tester of the purge fixes found it. With 2 ms of latency on each link, 40 `RemoveSeal` calls a second on another tenant's keys
made every `delete-range --seal` in that shard time out.

**Cause.** A shard kept one timestamp for all removals, and refused every seal whose fence was below it. Fences from the caller made the
vulnerable interval several calls long. Making the purge one write did not help: 3 of 3 purges still timed out.

**Fix.** The shard keeps the spans of its recent removals, and only an overlapping one makes a fence stale.

| Bound on that state | Verdict |
|---|---|
| Evict the oldest record into the shard-wide timestamp | Rejected: a neighbor that removes many distinct spans starves the others again. |
| Hashes in place of keys | Rejected: they cannot show an overlap. |
| Merge the two records with the longest common prefix, and truncate long bounds | Chosen: a tenant's records merge within its own prefix. |

A record expires into the shard-wide timestamp after a minute, or when the GC threshold passes it. The checkpoint that erases a later
purge therefore has none of its keys. Entries without `records_spans` replay as before.

**The error class.** The tester also saw "not sent" from the Go client after an attempt had sealed a shard, and read the same in
Python. Since the purge is one write, `STALE_FENCE` means that it changed nothing, so both clients are right as they are.
`TestSealedPurgeThatAShardRefusesChangesNothing` shows that. It made its fence stale with an unrelated removal, and now uses an overlapping one.

**Tests.** `TestRemovalOfOtherSealsLeavesAFenceValid`, and those of `internal/shard/seal_removals_test.go`. In the tester's
scenario the three purges took 0.25 to 0.31 s.

**Cost.** Up to about 135 KiB of metadata in a shard, and one new field each in entries and checkpoints. A fence that is older than a
minute is still stale after an unrelated removal, and the clients get a new one. Speed was not measured.
