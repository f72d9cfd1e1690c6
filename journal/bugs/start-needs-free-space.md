# A node cannot start on a disk without a free byte

State: fixed

**Found by:** the project's own review; the journal [admitted it](foreign-full-disk-exit.md).

**How it showed:** After another program took the last byte, a start failed with `open log in ...: the batch does not fit: ... no space left on device`.
It loses nothing, and succeeds once there is space. A start sometimes frees enough by itself, when it cuts off the zeros at the end of the log.

**Cause:** Each start writes a new log segment before it returns. That makes the new lineage durable, with the verification flags that the witness cleared and the groups
that were restored from a damaged log.

**Fix:** A start releases what it needs from the [ballast](../disk-allocator.md), part of which a running node may not use. A file that a start removes whole would be gone at the next one.

**Test:** `TestNodeStartsWithoutFreeSpace` in `internal/store`.
