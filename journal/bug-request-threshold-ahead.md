# A shard refuses all writes after many clients had clocks that were ahead

State: open

**Found by:** the project's own review; the manual or the journal admitted it.

**How it showed:** With the clocks of the nodes and of 1,025 clients a day ahead, the clients' results expired. After the correction, every
write failed with `REQUEST_EXPIRED`.

**Cause:** A shard remembers the expired IDs of 1,024 clients. Beyond that it raises one threshold for all clients, here to a future time.

**What is left:** No fix was attempted. Lowering the threshold would let a retry of an evicted write apply twice.

**Test:** `TestWritesResumeAfterManyClientsHadWrongClocks` in `internal/simulation`.
