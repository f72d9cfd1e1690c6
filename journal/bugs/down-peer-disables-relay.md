# A node that is cut off from a shard uses no relay if one of its voters is its peer

State: fixed

**Found by:** a model tester of the clients.

**How it showed:** Cross-shard writes were aborted for all 60 s of a partial partition, while `status` said `AVAILABLE`.

**Cause:** `IsCutOffFrom` needed a failed request to every voter. A peer that the failure detector reports as down gets no request, so it never
failed.

**Fix:** A voter that is down counts as failed.

**Test:** `TestVoterThatIsDownCountsAsCutOffWithoutARequest` in `internal/routing`. A simulated partition passed without the fix too.

**Cost:** One lookup of a voter's state for each call; not measured alone.
