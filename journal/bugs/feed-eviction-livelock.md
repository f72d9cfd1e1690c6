# Steady consumers of a backlog are evicted, and repeat the same rows

State: fixed

**Found by:** a model tester of the public interfaces.

**How it showed:** Thirty consumers read a backlog of 24 MB at 1 MB/s each, from five nodes of 256 MiB. One alone needs 27 s. After a minute nearly
all were unfinished, and the slowest had received each of its rows four times.

**Cause:** The node filled its budget with large pages, and then ended each feed whose response took 1 s, or 30 ms once the budget was full. A catch-up
resolves few timestamps, so the client resumed before the same rows and filled the budget again. A node cannot tell a slow consumer from a stalled one: the Go
client acknowledges 512 KiB at a time.

**Fix:** `internal/feed/memory.go`. Pages shrink to equal shares of the free memory. A feed within its share neither waits nor is ended.
Feeds whose rows exceed a share get the free memory in the order of their waiting. The short timeouts remain only for a feed that is up to date, which repeats at
most 2 s of changes. A catch-up has 10 minutes for a response. While others wait for memory, the newest one has 30 s, so the oldest always finishes.

**Rejected**, without building them: a timeout that grows with the bytes sent still ends every consumer at its first stall. A token that resumes within a pass would
need all clients, and would not help a program that uses the gRPC service.

**Test:** `slow_consumers_test.go` in `internal/simulation`. On real processes, the 30 consumers finish in 26 s without a repeat, and in 40 s with rows of 2 MB.

**Cost:** Stalled catch-ups keep their memory for up to 10 minutes, and the other feeds have smaller pages meanwhile. The first version of this fix
[exceeded the budget](stalled-catch-ups-delay-live-feed.md); that entry has the current costs.
