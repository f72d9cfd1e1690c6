# Steady consumers of a backlog are evicted, and repeat the same rows

State: fixed

**Found by:** a model tester of the public interfaces.

**How it showed:** Thirty consumers read a backlog of 24 MB at 1 MB/s each, from five nodes of 256 MiB. One alone needs 27 s. After a minute nearly
all were unfinished, and the slowest had received each of its rows four times.

**Cause:** The node filled its budget with large pages, and then ended each feed whose response took 1 s, or 30 ms once the budget was full. A catch-up
resolves few timestamps, so the client resumed before the same rows and filled the budget again. A node cannot tell a slow consumer from a stalled one: the Go
client acknowledges 512 KiB at a time.

**Fix:** `internal/feed/memory.go`. Half of the budget is divided into equal shares, to which pages shrink. A feed within its share neither waits nor is ended.
Feeds whose rows exceed a share get the free memory in the order of their waiting. The short timeouts remain only for a feed that is up to date, which repeats at
most 2 s of changes. A catch-up has 10 minutes for a response. While others wait for memory, the newest one has 30 s, so the oldest always finishes.

**Rejected**, without building them: a timeout that grows with the bytes sent still ends every consumer at its first stall. A token that resumes within a pass would
need all clients, and would not help a program that uses the gRPC service.

**Test:** `slow_consumers_test.go` in `internal/simulation`. On real processes, the 30 consumers finish in 27 s without a repeat, and in 36 s with rows of 2 MB.

**Cost:** Stalled catch-ups keep their memory for up to 10 minutes, and the other feeds have smaller pages meanwhile. If they have all of it, which takes rows above a
share, each delays the feeds of such rows by up to 30 s. In single runs on three nodes of 256 MiB, a catch-up of 60 MB took 0.5 s instead of 0.4 s beside 60 stalled
ones. With rows of 3 MB, it took 55 s instead of 0.4 s beside 18. A feed of small rows lagged by at most 0.06 s in both. When large rows have filled the budget, the
shares can add half as much again.
