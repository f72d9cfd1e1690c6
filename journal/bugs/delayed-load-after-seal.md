# An abandoned attempt of a load stores rows that the call reported as sealed

State: fixed

**Found by:** a model tester that checked its record of requests.

**How it showed:** A shard's leader paused while it had chunks for a sealed span. The callers went to other nodes, and got `SEALED` for every row.
The seal was removed, the node resumed, and 2 to 8 of those rows appeared.

**Cause:** The filter looked only at the present seals. Most reasons to leave out a row last, but a seal can end, and nothing told a
live attempt from an abandoned one.

**Fix:** A chunk has a `fence_timestamp`. An attempt filters at or above it, so whatever follows an answer is above the fences of all earlier
attempts. A row that would be loaded gets the result `STALE_FENCE` if a seal of its key may have been removed above the fence. The client sends such rows
again with a later fence, which nobody does for an abandoned attempt. From cluster version 4, apply also skips a key whose seal was removed
after the filter. `RestoreSpan` has the same field, and ends its page at the first stale row.

Rejected on paper:

- A fence that the node fixes: a paused node may not have read the request yet.
- Reporting such rows as sealed: the records of removals widen in keys and time, so valid rows would be dropped.
- Failing the whole chunk: its other shards have stored their rows, which the retry would count as superseded without any fault.

Callers that send no fence behave as before. With `allow_lost_deletes`, a delayed attempt can still store a row whose point delete has
left the history since the answer, as that option permits.

**Test:** `TestAbandonedLoadStoresNoRowThatItsCallLeftOut` and `TestAbandonedLiveRestoreStoresNoRowThatItsCallLeftOut` in `internal/simulation`;
`TestLoadRaisesItsFenceOnlyForStaleRows` in `client`.

**Cost:** A second request for stale rows, an empty log entry on a shard that is behind the fence, and a `GetFence` for each page of a live
restore, which needs a quorum of every shard of its span. Not measured.
