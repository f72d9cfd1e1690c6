# A node cannot start on a disk without a free byte

State: open

**Found by:** the project's own review; the journal [admitted it](foreign-full-disk-exit.md).

**How it showed:** After another program took the last byte, a start failed with `open log in ...: the batch does not fit: ... no space left on device`.
It loses nothing, and succeeds once there is space. A start sometimes frees enough by itself, when it cuts off the zeros at the end of the log.

**Cause:** Each start writes a new log segment before it returns. That makes the new lineage durable, with the verification flags that the witness cleared and the groups
that were restored from a damaged log.

**Why it is open:** These designs were worked through, and none was built:

| Design | Obstacle |
|---|---|
| Start while the segment waits for space | Replicas would run on a lineage and flags that are not durable, which the argument for rejoins does not cover. The node could log no entry or vote in any case. |
| Keep a file to remove at such a start | The program that filled the disk can take that space too, and the file is gone at the next start. |

**Test:** `TestNodeStartsWithoutFreeSpace` in `internal/store` is an expected failure. It also checks that the failed start damages nothing.
