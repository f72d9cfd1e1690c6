# Stalled catch-ups overfill the feeds' memory, and delay a live feed

State: fixed

**Found by:** a model tester of the feeds. No release has it: it came with the fix of [feed-eviction-livelock](feed-eviction-livelock.md).

**How it showed:** On a node of 512 MiB, 60 consumers of a backlog of 1 kB rows started 0.1 s apart and read nothing. They held 18 MB, and 400 held 28 MB, of a
budget of about 15 MB. A row of 200 kB then stopped an up-to-date feed for 27 s.

**Cause:** A response within a feed's share was admitted whatever the total. A share was half the budget divided by the number of feeds, but earlier feeds kept the bytes of their
larger shares, so the total grew as the harmonic series. Live feeds also waited in one queue with the catch-ups, for the same memory.

A sibling, which the tester suspected and the simulation confirmed: only a feed with an empty buffer could take a turn. A busy feed that always had one node's small rows in progress
refused another node's large row for ever.

**Fix:** `internal/feed/memory.go`. Shares divide the memory that is still free, and a response is admitted only if it fits. Catch-ups stop at three quarters of the budget, and
have their own queue. A response above a quarter may never fit, so the live feeds and the catch-ups can each hold one outside the budget. After a refusal, the
cursors that hold `resolved` back have the feed's turn, even if its buffer is not empty.

**Rejected**, without building it: two separate budgets. Stalled large rows would fill that of the catch-ups, and stop a feed of small rows that is only a few seconds behind.

**Test:** `feed_memory_test.go` in `internal/simulation`. On real processes, 60 and 400 stalled consumers hold 6.1 and 7.4 MB, and the live feed lags by at most 0.05 s.
`TestStalledCatchUpsDelayNoFeedOfSmallRows` required that its setup exceed the budget. It now requires half of it, and asserts the same lag.

**Cost:** Catch-ups have less memory. If stalled ones hold all of it, a catch-up whose rows do not fit still waits for their eviction, up to 30 s for each: the node cannot take back a
response that it is sending, and an earlier eviction is the original bug. These are single runs on a loaded machine, the first on nodes of 256 MiB and the others of 512 MiB:

| Catch-up | Before | After |
|---|---|---|
| 30 consumers of 24 MB in rows of 2 MB, at 1 MB/s each | 34 s | 40 s |
| 31 MB in rows of 1 kB, alone | 0.14 s | 0.17 s |
| The same, beside 60 stalled ones | 0.4 s | 0.9 s |
| The same, beside 6 more that are stalled on rows of 3 MB | 0.2 s | 2.2 s |
| 30 MB in rows of 3 MB, beside the 60 | 29 s | 0.12 s |
| The same, beside the 66 | 60 s | 58 s |
